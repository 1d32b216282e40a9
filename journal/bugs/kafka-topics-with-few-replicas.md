# Topics that were created while Kafka brokers were missing kept too few replicas

**Found by** an independent tester of Kafka as the log. A node that started when one of three brokers had registered gave the control topic one replica for good, and one lost
disk then deleted every job. On Kafka 3.9, a job that was submitted during a rolling restart kept two.

**Cause.** The replication factor came from the broker count of that moment, which before Kafka 4.0 omits stopped brokers. Gateways repaired only partitions with exactly
two replicas, and only into a third rack.

**Fix.** A new topic gets at least the control topic's replica count, up to three. Gateways raise every partition to three replicas as soon as the brokers exist, in any rack if no
other is free, and raise `min.insync.replicas` to 2 once two are in sync. A starting node accepts the state between those steps.

**Test.** `TopicReplicasTest.restoresThreeReplicasOfATopicThatWasCreatedOnOneBroker` and `ReplicaPlannerTest`. The case of Kafka 3.9 was checked only with the tester's script.

**Without `Alter`.** Adding replicas needs that right on the cluster, which a review noted. Without it, a node now creates the control topic only once Kafka has as many brokers as
`--bootstrap-servers` has addresses, up to three. One address, as of a load balancer, tells nothing, so a submission is also refused while the control topic has one replica on several brokers.
`UnalterableClusterTest` shows both. Behind one address, a control topic with two replicas stays so: it survives a lost disk, but takes no appends while either broker is down.
