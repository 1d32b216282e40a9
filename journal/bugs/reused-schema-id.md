# A recreated topic's messages were decoded with the old registry's schema

**Found by** an independent tester of the Kafka connectors. A topic and its registry were created again, ID 1 had swapped fields, and a sum of 100 became 23,000.

**Cause.** A reader cached schemas for as long as it ran.

**Fix.** The cache lasts only for one topic ID and one version of the job.

**Test.** `KafkaMessagesIT.fetchesAReusedSchemaIdAgainForARecreatedTopic`.

**Second fix.** If only the registry was created again, the cache stayed. A schema in use is now compared with the registry's once a second, with its references (`CachedSchema`). The reader waits for the
answer, for up to 750 ms and 5% of its time, and keeps the schema if the registry fails or lacks the ID (`SchemaRegistryTest.fetchesAReusedSchemaIdAgainFromARecreatedRegistry`).

**Cost.** One request a second for each document of a schema, job and gateway.

**Limit.** Nothing in a message says which schema its ID meant. So a message of the old schema that is read after the change, or one of the new schema that is read before the next comparison, is still misread.
