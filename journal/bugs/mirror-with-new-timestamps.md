# A mirror with new timestamps counted twice

**Found by** the independent tester of [the fix for a rebuilt Kafka](rebuilt-kafka-stalls-source.md), which caused it. Ninety meters reported every 10 s, and the address failed over
to a complete mirror with `LogAppendTime`. The open window had an exact count of 180, in two of two runs.

**Cause.** `SourceCopyCheck` passed over the mirror's late history, and treated the next message as the partition's first. With sparse messages, that one follows the watermark, so it looked new.

**Fix.** After a late message, only an event time after all committed rows ends the check. A new reader assumes a late message if the partition's committed messages have reached no open window.

**Rejected.** A pause at the late message stalls a rebuilt Kafka that starts with one delayed message.

**Cost.** A rebuilt Kafka pauses if a partition starts with a late message, and the next is in an open window but not after all committed rows.

**Test.** `SourceCopyCheckTest.findsACopyAfterTheWatermarkThatFollowsALateMessage` and `infersALateMessageFromTheCheckpointAfterATakeover` failed before.
On real processes the window has 90, the pause outlasts a restart of the cluster, and every message counts once the first Kafka returns.

**Still open.** After one committed Kafka timestamp that was 30 minutes ahead, no message of a rebuilt Kafka ends the check. It paused at its first message that was out of order.
Limiting the stored timestamp to the clock would let a mirror's copy of that message count twice. `readsARebuiltKafkaAfterAFutureTimestamp` is expected to fail.
