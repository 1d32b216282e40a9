# Topics that were created while Kafka brokers were missing kept too few replicas

**Found by** an independent tester of Kafka as the log. A node that started when one of three brokers had registered gave the control topic one replica for good, and one lost
disk then deleted every job. On Kafka 3.9, a job that was submitted during a rolling restart kept two.

**Cause.** The replication factor came from the broker count of that moment, which before Kafka 4.0 omits stopped brokers. Gateways repaired only partitions with exactly
two replicas, and only into a third rack.

**Fix.** A new topic gets at least the control topic's replica count, up to three. Gateways raise every partition to three replicas as soon as the brokers exist, in any rack if no
other is free, and raise `min.insync.replicas` to 2 once two are in sync. A starting node accepts the state between those steps.

**Test.** `TopicReplicasTest.restoresThreeReplicasOfATopicThatWasCreatedOnOneBroker` and `ReplicaPlannerTest`. The case of Kafka 3.9 was checked only with the tester's script.

**Limit.** Adding replicas needs `Alter` on the cluster. Without it, gateways log a warning every 10 minutes.
