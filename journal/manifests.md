# Manifests

## Problem

A worker counted whatever preceded the seal, and found a pane through Kafka's time index. A flipped `baseOffset`, a
`deleteRecords`, a truncation or the time-index bug therefore gave a low count labelled `exact` (4,500,000 of 5,000,000 in
the first report). Patching each cause in Kafka had not ended the series, because nothing compared what was read with what
was committed. The new simulation faults, run before the change, failed 38 of 50 directed cases and 19 of 200 random seeds.

## Design

A block has a label (writer, pane span, sequence) and a checksum. The `Commit` lists sequence ranges, the ledger keeps
them until their windows finish, and the manifest repeats them. Input records may arrive in any order and any number of times,
so a leaderless store can replace Kafka.

| question | options | choice and reason |
| --- | --- | --- |
| What is numbered | One sequence for each writer and log partition; or also for each pane | Each pane. With one sequence, a missing block's pane is unknown, and every open window would be unavailable. |
| A batch over thousands of panes | A range for each pane; one series for the batch; aligned power-of-two groups | Groups, above 8 panes. The first overflows a ledger record. With the second, an unordered backfill puts one series for each batch in every manifest. Groups give at most 2 log2(n) series a commit. |
| How a worker learns of commits before the seal | Follow the ledger; piggyback on the next block; notice records | Notices, every 100 to 250 ms. 600 workers should not follow one partition, and a backfill's last block of a series has no successor. |
| A commit that loses the race with a close | Count its later panes, as version 1 did; or nothing | Nothing. A notice could otherwise confirm a block of a group whose first pane was sealed without it. The retry stores the rest again. |
| Finding a pane | Time index; binary search; offsets in `JobClosed` | Offsets, as hints. A wrong hint costs a second read. |
| Trimming | By the oldest committed offset alone; or fenced in the ledger | Fenced. A paused gateway can commit a block that it appended before the trim, so the ledger fixes the trim offsets first, and voids such a commit. The gateway then stores the batch again. |
| Version 1 input | Use the Kafka offset as the sequence; or copy the needed blocks with labels | Copy. An offset is the very field that the flipped bit corrupts, and workers need no old code path. |
| A revision number | Store a constant now; or add it with late records | Neither. [Late records](late-records.md) go into the manifest of the pane in which they arrive. |

## Failures on the way

- Trim offsets came from commits alone. An idle live job appends only manifests, so its log was never trimmed (simulation seed 57).
  The sealing gateway now reports its offsets, which also lowers them after a truncation.
- With two closes 36 ms apart, the first manifest outlived its panes (seed 2324). The report now names the panes of its manifests.
- An empty window whose manifest was lost was published as `unavailable`, and then exact with no groups. Only panes with rows are reported now.
- Failed notices were dropped as a mere optimization. With a long pane, the blocks then stay in the workers' memory until the seal, so they are sent again.
- A manifest releases many held blocks at once, and a seal was exempt from the replay limit, so replay ignored its limit (`GeneratedQueriesIT`).
- An independent review found that the adapted simulation oracle no longer checked the last open windows, and that a repair never got past a corrupt offset.
- The ledger took the offset after a committed block as reached, but the block store reports one offset for all appends. If the sealing gateway froze before
  its report while no later pane had rows, the next release voided every later commit, and the job answered 503 for good. `JavaClientIT` hung in 2 of 50 repetitions.
  Only reported offsets count now, and 239 repetitions pass. The simulation missed it, because its log has distinct offsets.
- Manifests were repeated for ever for a job with no workers. They now wait for a primary.

## What verification costs

`benchmarks/run gridwell --long-window 30s --warm-up 15s`, seeds 1 to 3, alternating, on a 32-core machine at a load average of 28 to 70.
No run had a violation.

| | 312b88b | b745846, with manifests |
| --- | --- | --- |
| readings per CPU-second | 642k, 612k, 735k | 646k, 652k, 704k |
| gateway cores | 0.57, 0.58, 0.52 | 0.59, 0.56, 0.53 |
| worker cores | 1.19, 1.28, 0.99 | 1.18, 1.22, 1.16 |
| median delay, ms | 826, 687, 730 | 714, 740, 779 |
| log bytes a reading | 13.6, 14.2, 14.7 | 14.6, 16.4, 14.2 |

The CPU cost is within the spread of these runs, about 10%. By construction it is 36 bytes and two CRC32C passes for each block, and up to ten notices
a second for each gateway and log partition. b745846 also has the rejection counts and the shared hopping slices.

## Left

The ledger is the reference, so it is not itself verified. If a user's Kafka truncates acknowledged ledger records, a running gateway
stops at the truncation, and a worker refuses a manifest that omits a noticed block. Only the loss of a commit, its notices
and every gateway's memory together goes unseen.

A block that is lost on every replica keeps the log from being trimmed past it, so the job reaches `max_log_size` in the end.

## Offsets that restart

If a user's Kafka truncated or recreated a partition below its trim offset, every commit was void, and ingest answered 503. Lowering the trim offset on any low
report would be unsafe, because a late report is low too. But the log had reached a trim offset when the ledger set it. So an append that starts later and gets a
lower offset proves a restart, and `ResetOffsets` then zeroes that partition's offsets. A gateway that pauses with an old trim in flight until the log has regrown could still
delete new blocks; their windows would be `unavailable`.
