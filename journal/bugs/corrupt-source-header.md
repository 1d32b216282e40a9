# A flipped header bit on a source's leader silently skipped messages

**Found by** an independent tester of the Kafka connectors. Up to 2,700 of 12,000 messages were missing from exact results, although two replicas were intact. Kafka's own consumer skips them too.

**Cause.** No checksum covers a batch's base offset and length. A wrong one looks like the gap that compaction leaves.

**Fix.** The reader stops before a batch that does not continue the offsets, and asks each follower for that offset. If none has it, the partition counts as compacted for a minute.

**Failed attempt.** The first version asked each follower once, and its test failed in most runs: a follower learns late that a message is committed. The reader now repeats the
round for 5 s, unless a follower has the same gap.

**Test.** `SourceSessionTest.readsABatchWithACorruptOffsetFromAFollower`.

**Cost.** A compacted partition needs up to one more fetch for each replica and minute.

## Without a follower, and in a compacted partition

The damage went unnoticed during that minute, without a reachable follower, or if a slightly lower base offset was in the only batch of a response.

**Fix.** Compaction leaves gaps, but no overlap and no batch beyond the end, so `BatchOrder` checks every response for those. If the first batch does not start at the reader's offset, the reader fetches the
offset before it, which shows a base offset that is too low. It also fetches the batch's last offset, at which the index has another batch if the base offset is too high. If no follower can replace a
corrupt batch, the partition waits, and `source_error` says why.

**Test.** `SourceGapCheckTest` and `SourceSessionTest.waitsAtACorruptOffsetThatNoReplicaCanReplace`.

**Cost.** A fetch that starts at a gap takes four requests.

**Limit.** Kafka serves one segment in a response, and skips a first batch whose base offset is too low. Without a follower, the responses then equal those of a compacted partition. The same holds
where two batches exceed a response.

**Failed attempt for that limit.** The reader could ask the broker for other evidence: the offset for a timestamp, or the topic's `cleanup.policy`. On Kafka 4.4, one topic of four messages got a
negative first base offset. Another lost its first message to compaction, and was then set to `delete`. Both gave the start 0, the end 4, offset 1 for timestamp 0, three messages and that policy.
A pause by the policy would stall the intact topic, and needs the further right `DescribeConfigs`.
