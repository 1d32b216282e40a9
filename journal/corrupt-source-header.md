# A flipped header bit on a source's leader silently skipped messages

**Found by** an independent tester of the Kafka connectors. Up to 2,700 of 12,000 messages were missing from exact results, although two replicas were intact. Kafka's own consumer skips them too.

**Cause.** No checksum covers a batch's base offset and length. A wrong one looks like the gap that compaction leaves.

**Fix.** The reader stops before a batch that does not continue the offsets, and asks each follower for that offset. If none has it, the partition counts as compacted for a minute.

**Failed attempt.** The first version asked each follower once, and its test failed in most runs: a follower learns late that a message is committed. The reader now repeats the
round for 5 s, unless a follower has the same gap.

**Test.** `SourceSessionTest.readsABatchWithACorruptOffsetFromAFollower`.

**Cost.** A compacted partition needs up to one more fetch for each replica and minute.

**Limit.** The damage goes unnoticed during that minute, without a reachable follower, or if a slightly lower base offset is in the only batch of a response.
