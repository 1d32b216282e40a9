# A table loaded a deleted row from a follower

**Found by** a model that tested the connectors.

**Symptom.** The leader had removed a row and its tombstone, and a follower had not run its cleaner yet. The table loaded the row, and an exact result had 1030 instead of 30, without an error.

**Cause.** A follower fills a gap between the leader's batches, which may be [a corrupt offset](../proof-compacted-gap.md). A gap inside a batch is not filled, and that hid the tombstone. Both passes mixed the replicas alike, so `CompactionCheck` accepted the load.

**Fix.** Mixing is safe only if no gap follows a follower's messages, in any pass. Otherwise the load starts again, and then reads a follower only in place of a batch that is provably corrupt. A table that follows its topic reloads at any gap, and a source applies no tombstone, so both are unchanged.

| other option, on paper | verdict |
| --- | --- |
| Always load from the leader alone. | It would also skip a hidden corrupt batch that no gap follows. |
| Wait until the follower has compacted too. | Healthy replicas can differ for hours. |
| Keep the keys of a follower's rows, and stop if one is never replaced. | The keys of a large, healthy table exceed the memory. |
| Read the whole load from the least compacted replica. | It closes the case below, but a corrupt follower makes it alternate between replicas, and it needs its own failover. |

**What remains.** In such a repeated load, a corrupt offset in the first batch of a leader's segment, or in one that fills a fetch, looks like compaction, although a follower has the batch. Before, that follower was read. `SourceGapCheckTest` has the expected failure.

**Cost.** A load from replicas that differ is aborted at its next gap, and then takes the passes of a repeated load.

**Tests.** `TableTopicFaultTest.loadsNoDeletedRowFromAFollowerThatHasNotCompacted` failed before; `SourceGapCheckTest`.
