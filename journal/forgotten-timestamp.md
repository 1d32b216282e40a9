# A truncated segment forgets its largest timestamp

## Problem

The [release check](release-check.md) found an empty time index in a rolled segment, and traced it to Kafka 4.4.0. It then produced an
**exact result that counted 1,000 of 2,000 acknowledged records**, with only pauses, kills and restarts (661ebaa).

1. A broker restarts from a clean shutdown, which [ours always do](broker-disk-rollback.md#detection-was-not-enough). Kafka loads a segment's
   largest timestamp lazily, from the last entry of its time index.
2. The broker truncates an unreplicated tail. If little more than the segment's first batch remains, the time index becomes empty.
3. `LogSegment.truncateTo` only now loads the timestamp. It finds none, and therefore does not recompute it from the retained batches.
4. Blocks of an older pane follow, and the index records their timestamp as the largest so far.
5. Once that broker leads, a search by timestamp skips the retained batch. Replay then misses its block, and a trim may delete it.

Hundreds of random faults had not shown this, because it needs a crash just after a segment's first batch.

## Options

| option | verdict |
| --- | --- |
| **Load the timestamp before the index is truncated** | Chosen (`SegmentTruncationPatch`). With that call, the same script counted 2,000. |
| Find a pane's first offset without Kafka's time index | Not built. It would also protect other people's brokers, but needs offsets in the seals, and so a new stored format. |

An unmodified Kafka keeps the bug. There it needs a clean shutdown followed by such a truncation, since a crash recovery computes the timestamp.
