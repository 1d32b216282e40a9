# Flow control in the merge tree

## Problem

After a ten-minute outage, 600 workers with heaps of 72 MB ran out of memory one after another ([the run](fleet.md#the-long-replay)).
Every input sent its backlog at once, and a merger held a hash table for each window that some input had not answered:
about 1.7 MB for Gridwell, against about 100 KB in encoded form. A dead merger's successor got the same burst.

## Decision

| rule | why |
| --- | --- |
| A batch is `OLDEST`, `CURRENT` or `BACKLOG`, by the control topic. `OLDEST` has no limit. | The oldest window always finishes and frees memory everywhere, so the tree cannot deadlock. |
| Senders limit their unacknowledged bytes for each class. | A merger's queue is bounded, and a backlog does not stand before a current window. |
| A merger refuses batches above a share of its heap. | The batch stays with its sender, which stops reading once it keeps too many. |
| A refused batch blocks its class, and is retried after 0.1 to 4 s, or when a window finishes. | See the second step below. |
| Above 1/24 of its heap, a merger encodes all but the newest windows, and keeps further partials encoded. | See the fourth step. |
| Senders hold `BACKLOG` batches while replay pauses for a close. | The root builds results in order of their end. |

## Steps

Each row is one run of the ten-minute outage on virtual machines, with 20 workers on each and 15,000 meters a worker.
Times count from the start of the first JVM; the last one listens about a minute later. The rows also contain the changes in
[placement](placement.md#when-all-workers-return) and [failure detection](failure-detection.md#cold-workers).

| step | workers | all exact after | out of memory | what it showed |
| --- | --- | --- | --- | --- |
| 1. Limits and refusals, retried every 200 ms | 100 | 167 s | 0 | One live window took 8.6 s. The launcher had turned off the optimizing compiler, and with it fast TLS. |
| 2. With that compiler | 100 | 150 s | 0 | Each merger received 1.0 to 1.3 GB, of which an estimated 50 MB was needed: refused batches, sent again. |
| 3. Back-off; lost partitions stop their replay | 100 | 120 s | 0 | Mergers received 0.24 to 0.29 GB. One live window took 5.4 s, as the backlog reached the root. |
| 4. Backlog held around a close | 600 | 242 s | 2 | No live result until replay had ended. |
| 5. Compaction; outages recognized by rack | 600 | 206 s | 1 | Live results took 4 to 31 s. |
| 6. Relays only through the merger's watchers | 600 | 113 s | 0 | One live window took 4.1 s, and the later ones at most 1.42 s. |

**Step 4** had been right at 100 workers, where the last partition was live within a few windows. At 600, one slow machine, which was replaced after this step, kept
twelve windows open. Each had been admitted as current, so together they filled the third of the heap that current windows may use. The
mergers then refused every newer window, and ran full collections that ended at 56 of 70 MB. Those twelve could finish only
when replay, which reads the oldest first, reached them.

Discarding such windows would need a message that makes senders repeat acknowledged batches, and a retry for that message.
Compaction needs no protocol: an encoded merge is an ordinary partial. A window whose encoded partials outgrow its table is expanded
again, and one step emits at most one compacted window. With compaction forced at every delivery, 300 simulation seeds had no violation.

**Step 5** was a collapse of a different mechanism. An unanswered batch was retried through a random member, in case
[the link had failed](partial-connectivity.md). A merger that was only slow thus got 800 to 950 connections, whose handshakes kept it
slow, and one died of their buffers. With its three watchers as the only relays, the most connections of any worker after the replay were 112.
