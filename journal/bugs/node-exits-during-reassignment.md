# No node could start while Kafka moved a replica of the control topic

**Found by** an independent tester of Kafka as the log. A node exited with "has min.insync.replicas=2, but requires 3".

**Cause.** The check demanded a majority of the replica list, which has four entries during a move.

**Fix.** It demands 2, which is what the loss of one disk needs. New topics still get a majority.

**Test.** `TopicReplicasTest.acceptsATopicWhileKafkaMovesAReplica`.
