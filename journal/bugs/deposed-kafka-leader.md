# A deposed leader's empty responses counted as silence

**Found by** a model that tested the Kafka connectors. The gateways and a partition's leader were cut off from the controller. After `idle_timeout`, windows closed by the clock, and the successor's backlog was late: 150 of 398 messages counted.

**Cause.** A broker without a controller keeps its leadership and metadata, and the reader asked only that broker.

**Fix.** `LeaderCheck`. An empty response counts only if the partition has advanced in the last 5 s, the gateway is connected to all its replicas, or the leader has forwarded a `DescribeQuorum` in the last 5 s. Otherwise the partition holds, and has an error after 5 s. Tables share the check.

| option | why not alone |
| --- | --- |
| the controller | Each outage of the quorum would hold healthy partitions. A principal without `Describe` on the cluster would cause a logged denial every second. |
| the in-sync followers | Each crash of a follower would hold idle partitions until Kafka fences it, by default for 9 s. |

Kafka 4.4 forwards the request in `KafkaApis`, and authorizes it in `ControllerApis`, so a refusal proves contact too. It uses its own connection, because a broker answers in order.
A broker with ZooKeeper does not offer it, so there the in-sync replicas decide. On Kafka 3.9.1 with ZooKeeper, results stayed current before and 30 s after the loss of a follower; a cut was not run there.

**Cost.** One connection to each replica of an idle partition.

**Test.** `SourceSessionTest.doesNotTakeAnEmptyResponseOfALeaderWithoutAControllerAsSilence`, and `takesAnEmptyResponseAsSilenceWhileAFollowerIsDown`.
