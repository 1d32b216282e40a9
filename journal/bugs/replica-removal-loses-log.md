# Removing a slow Kafka broker's replicas lost the log

**Found by** an independent tester of Kafka as the log. One broker was slow for a few seconds, a second crashed, and the third lost its disk. Afterwards no job was left.
The same faults lost nothing when `Alter` was denied.

**Cause.** Gateways reassigned every partition from the slow broker to its other two replicas ([why](../slow-kafka-broker.md)). Kafka then deleted a complete copy.

**Fix.** A slow replica is only ever replaced, by one on a further healthy broker, and Kafka deletes it after the new one is in sync. No option brings the removal back.

**Test.** `ReplicaPlannerTest.keepsSlowReplicaWithoutASpareBroker`. It replaces a test that asserted the removal for the same input.

**Cost.** On exactly three brokers, results fall behind for as long as one is slow but in sync. The earlier entry measured up to 19.9 s for that, so the fault test
with `--kafka` is expected to report late results under packet loss or a slow link at a broker. That was not run again.
