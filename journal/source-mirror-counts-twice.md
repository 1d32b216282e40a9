# A failover to a mirror of the source topic counts messages twice (open)

**Found by** an independent tester of the Kafka connectors, by reading the code. Another tester reproduced it with a second Kafka at the same address: 210 of 110 messages counted.

**Test.** `SourceWatermarkTest.countsEachMessageOnceAfterAFailoverToAMirror`, expected to fail.

**Cause.** The mirror has another topic ID, so the job takes it for a recreated topic and reads it from its start. Copies in closed windows are `late`, and those in open windows count again.

**Why it stays.** No fix was built. A mirror has other offsets, so the checkpoints do not apply. Storing each partition's last message and searching the mirror for it works only if the mirror has caught up.
Skipping by Kafka timestamp would lose the messages of a recreated topic whose producers set old timestamps.
