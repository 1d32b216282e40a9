# A recreated topic's messages were decoded with the old registry's schema

**Found by** an independent tester of the Kafka connectors. A topic and its registry were created again, ID 1 had swapped fields, and a sum of 100 became 23,000.

**Cause.** A reader cached schemas for as long as it ran.

**Fix.** The cache lasts only for one topic ID and one version of the job.

**Test.** `KafkaMessagesIT.fetchesAReusedSchemaIdAgainForARecreatedTopic`.

**Limit.** If only the registry is created again, nothing in a message says which schema its ID meant.
