# A row topic kept replaced rows, and a moved query lacked results

**Found by** models that tested the connectors and the clients, and a review of the row sink.

**Symptom.** A resubmitted job with a narrower `WHERE` left its predecessor's rows as exact and final. So did a discarded query, a topic that was removed and added again, and a transaction that Kafka lost. A query that moved to a topic in use got no earlier results there.

**Cause.** Deletions came only from the versions that the log retains, and a topic had one position for all queries.

**Fix.** The sink reads such rows from the topic, and stores a position for each query. See [the design](../sink-topic-content.md).

**Test.** `KafkaSinkContentIT`, `TopicContentTest`, `SinkFeedTest.repeatsATransactionThatKafkaHasLost`.

**Cost.** One pass over the topic in each of these cases.
