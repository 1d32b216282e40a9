# A rebuilt Kafka stalled its source

**Found by** an independent tester of the [fix for mirrors](source-mirror-counts-twice.md), which caused it. A Kafka that was set up again, empty and at the same address, was not read
until an operator closed the windows, which made its messages late: 210 of 591 counted.

**Cause.** Every topic on a cluster with another ID was taken for a mirror, whatever its messages were.

**Fix.** The job opens the topic, and checks the first messages of each partition (`SourceCopyCheck`) against three bounds of the committed ones (`SourceOrigin`), until those are final.

| message | action | reason |
| --- | --- | --- |
| Its Kafka timestamp is new, and its event time follows every watermark and every partition's first rows. | Read it, and end the check. | A mirror keeps the timestamps, or at least starts with old messages, and it keeps their order. |
| Its event time follows all committed rows. | Read it. | It is no copy of one. |
| It is invalid, or it is late and has a new timestamp. | Reject it. | It cannot count. |
| any other | Pause the partition, with a `source_error`. | It may be a copy. |

A return to the first cluster gets the same check. A Kafka without topic IDs still waits as a whole, because it would get the other topic's offsets.

**Rejected.** Event times alone stall after one fast clock, or at a backlog that is out of order within `watermark_delay`. Kafka timestamps alone count a copy
with new timestamps twice. Rejecting the doubtful messages would lose the backlog of a partition that was behind.

**Tests.** `KafkaMirrorIT.readsARebuiltKafkaThatHasOnlyNewMessages`, `SourceCopyCheckTest` and `SourceStateTest`. On real processes, every message of a rebuilt Kafka counts, also with
such a backlog or clock. Nothing counts twice from a mirror that lags, starts in the middle, or has new timestamps.

**Cost.** A commit grows by 6 bytes. An empty mirror holds windows only for `idle_timeout`, like any silent topic.

**Limits.** A rebuilt Kafka still waits if a partition starts before the watermark, in a window that is not final. A copy counts twice if it both replaces the timestamps
and omits a partition's messages up to the watermark, because it then equals a new topic.

**Failed attempt for a mirror with the same cluster ID.** The check was applied to every recreated topic, and paused only if both the timestamp and the event time were old.
That stopped the copy. But it also stopped a recreated topic with other meters' messages for the same period, whose producer set the timestamps: 100 of 210 counted.
Only the content tells those apart, and a mirror may lack any one message whose hash the ledger would keep.
