# A registry outage counted towards the timeout of an unknown schema ID

**Found by** an independent tester of the Kafka connectors. The registry answered 404 for 1 s, 503 for 12 s and 404 for 2.5 s, and 100 valid messages were rejected.

**Cause.** The 10 s ran from the first 404 to the last.

**Fix.** A failed request restarts the timeout, and so does an interval without requests that is longer than it.

**Test.** `SchemaRegistryTest.doesNotCountAnOutageAsAnAbsence`.
