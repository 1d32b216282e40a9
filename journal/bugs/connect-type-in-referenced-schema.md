# A Connect type in another JSON Schema is read as a plain value (open)

**Found by** a model that fixed the connectors, from the code, and then shown by a test with a mock registry. With `time_zone: +02:00`, a Debezium timestamp behind a `$ref` to another subject is read as UTC, so 2 hours late. Behind a local `$ref` it is right. Connect's converter is not known to write such a schema.

**Cause.** `SchemaFetcher` skips the references of a JSON Schema, and `ConnectTypes` follows only local ones.

**Not fixed.** A schema's fingerprint covers every fetched document, and ledgers store it. A fix must keep the fingerprints of running jobs.

**Test.** `JsonSchemaReferenceTest.convertsAConnectTypeOfAnotherSchema` is expected to fail.
