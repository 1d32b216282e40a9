# Proof: a corrupt offset in a compacted topic without a follower cannot be detected

**Claim.** No reader can both read every intact compacted topic, and never skip a message of a compacted topic whose only reachable replica has a corrupt batch header.

**Facts about Kafka.** A batch's checksum does not cover its base offset. A broker answers a fetch with the first batch whose last offset, computed from that base offset, is at least the requested one.
Compaction may remove a whole batch, and leaves the partition's start offset unchanged.

**Two runs.** A partition has `cleanup.policy=compact`, one reachable replica, and the batches B0 to B3 with one message each. The job starts afterwards.

- In run A, B0's key recurs in B3, and compaction has removed B0.
- In run B, B0 has a key of its own, and a flipped bit has made its base offset negative.

In both, the metadata, the configuration, the start offset 0 and the end offset 4 are equal. A fetch at 0 or 1 returns B1 to B3, and later fetches are equal too.
No fetch reaches B0, because a negative offset is out of range. A lookup by timestamp gave offset 1 in both, [on Kafka 4.4](bugs/corrupt-source-header.md).

So the reader acts alike in both runs. In A it must continue, or no compacted topic could be read. In B it then omits a message that Kafka had acknowledged.

The size of the partition's files, from `DescribeLogDirs`, differs between the runs. That request needs a right on the whole cluster, which the reader of a topic does not have.

**Outside the claim.** The reader [now pauses](bugs/kafka-defaults-that-guessed.md) in both runs, unless the job sets `compacted: true`. In a topic that is not compacted, every gap between batches pauses the partition. With a reachable in-sync follower, the batch is read from it.
An offset that overlaps an adjacent batch of its segment pauses a compacted partition too. `SourceGapCheckTest` covers these.

## Independent check by a model

Holds for a reader without `DescribeLogDirs`. `SourceGapCheck.finishRound` continues only in a compacted topic, and only after its probes and the followers show nothing.
The row in the fault model had covered every batch, and again names only a segment's first one and one that fills a fetch. The facts about Kafka were not rerun.
