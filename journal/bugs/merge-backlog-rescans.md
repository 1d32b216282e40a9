# A backfill of many small windows slowed until `ingest` timed out

**Found by** an independent tester, on real processes.

**Symptom.** A load of 250,000 windows fell to under 100 results a second, so `ingest --close-windows` failed after waiting for 5 minutes.

**Cause.** The root publishes one result in each step, and three loops in that step visited the whole backlog.

| loop | share of the root's profile | fix |
| --- | --- | --- |
| To find the first compacted window, `OperatorMerger` copied all complete ones. | 41% | It iterates a view, and stops there. |
| Each delivery visited all pending windows to compact them. | 27% | The expanded windows have their own map. |
| Each batch, acknowledgement and job change made `PartialOutbox` visit all retained batches. | 21%, and 80% on the other workers | `OutboxIndex` selects them by lane and by window. A live job's hedge scan uses it too. |

A full pass remains for a new merger epoch or incarnation, for the change to live mode, and for a probe after 5 s without an acknowledgement.

| windows of 1 s, with eight nodes on four shared cores and workers of 768 MB; one run each | before | after |
| --- | --- | --- |
| 250,000, 3 s apart | 20 to 40 results/s; stopped at 15,287 after 3 minutes | exact after 127 s |
| 490,000, consecutive | not run | exact after 231 s |

With the default heap of a 125 GB machine, 250,000 consecutive windows took 98 s before the fix. Only the outbox showed in that profile.

**Rejected option.** A minimum interval between scans. Refused batches are repeated one for each scan, so it would limit their rate.

**Test.** Two cases of `PartialOutboxTest`, which record the visited batches, and `OperatorMergerTest.emitsACompactedWindowWithoutCopyingTheBacklog` failed before the fix.
The compaction loop had no effect but time, so its test checks only that an expanded window is compacted again.

**Cost.** An estimated 130 bytes more for each retained batch and 64 for each expanded window, which the memory accounting does not include.
