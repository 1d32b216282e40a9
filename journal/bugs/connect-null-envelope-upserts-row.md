# Kafka Connect's envelope of a null value wrote a row of NULLs

**Found by** a model that tested the connectors, from the code. A unit test then showed it: `{"schema":null,"payload":null}` upserted the message's key with NULL in every other column, so an inner join still found the deleted key.
`JsonConverter` wrote that for every tombstone before KAFKA-3832.

**Cause.** A value without the primary key takes it from the message's key, and a null parent makes its columns NULL.

**Fix.** In a table with `payload.*` columns, a value that has only `schema` and a null `payload` is a tombstone. A row that an earlier release has stored stays until its key is written or deleted again.

**Test.** `TableMessagesTest.deletesTheKeyOfAConnectEnvelopeWithoutAPayload` failed before.
