# A failover to a mirror of the source topic counted messages twice

**Found by** an independent tester of the Kafka connectors, by reading the code. Another tester reproduced it with a second Kafka at the same address: 210 of 110 messages counted.

**Cause.** The mirror has another topic ID, so the job took it for a recreated topic and read it from its start. Copies in closed windows were `late`, and those in open windows counted again.

**Fix.** Each commit stores the Kafka cluster ID and the end of its rows' event times (`SourceOrigin`). A reader that finds another topic on another cluster waits, with a `source_error`, until
every committed row is in a final window. All copies are then late. A topic that is created again on the same cluster is read at once, as before.

**Rejected.** A mirror has other offsets, so the checkpoints do not apply. Searching it for each partition's last message works only if it has caught up, and an empty one may still get copies.
Skipping or waiting by timestamp alone would lose or stall a recreated topic whose producers set old times.

**Tests.** `KafkaMirrorIT`, with two real Kafka clusters at one address: a record counted twice before the fix. `SourceStateTest.storesTheOriginOfRowsUntilTheyAreFinal`.

**Cost.** A failover needs an operator. So did a rebuilt Kafka, until [a later fix](rebuilt-kafka-stalls-source.md). Closing the windows makes their unread messages late. A commit grows by about 29 bytes.

**Limits.** A mirror with the same cluster ID cannot be told from a recreated topic, so `KafkaMirrorIT.countsEachMessageOnceFromAMirrorWithTheSameClusterId` is still expected to fail.
An upgraded job knows its cluster only from its first commit in this release.

**A later review of the open cases.** Their test used a model of the topic, so no fix of the reader could have made it pass. The same cluster ID now runs on real processes, in `KafkaMirrorIT`,
and the mirror that starts after the watermark is in `SourceCopyCheckTest`. These options were not built:

| option | objection |
| --- | --- |
| Take a topic as recreated only if the reader saw it absent. | A recreation while the gateways are down would stall, and a mirror that is still being set up is absent too. |
| Identify a Kafka by its brokers' addresses or its voters. | Those change in one cluster, and a failover may keep them. |
| Store the hash of each partition's first and last message. | It changes the ledger's format, and a mirror that starts later and lags has neither. |
