# A window too large for the root blocked later ones, and a revision was dropped silently

**Found by** reading [oversized-results.md](../oversized-results.md), and by the independent tester of client histories, who made a window too large with late records.

**Cause.** Only the root knew. The other workers kept the window's partials until flow control paused them at that window. The index drops an `unavailable` revision, so that had no trace.

**Fix.** The root reports such windows in an optional field of `JobProgress`, with the epoch of its assignment (`OversizedWindows`). Workers skip them, while the log keeps their input.
When the root changes, a worker that has skipped a window reads it again. The job is `degraded`, and `suspension_reason` and the root's log name the window and the heap.

**Test.** Three cases of `WorkerMemoryTest`. Before, the window after 40 oversized ones never finished, the one after 10 oversized revisions was not revised, and no revision had a reason.

**Cost and limits.** Each change of the root reads the skipped windows again. The kept input still counts towards `max_log_size`.

## The first fix discarded the whole job's state

**Found by** an independent tester of the fixes. A worker read the skipped windows by restarting the job, so after the root's loss every query waited for a replay without backups.

**Fix.** `SkippedWindowReplay` gives each partition a second state for those windows alone. Only the mergers that skipped one are rebuilt, under a new incarnation, and unfinished revisions are emitted again.
Reopening the windows in the running state was rejected, because it has already merged late rows that a hopping window's first result must omit.

**Test.** `OversizedWindowTest.servesSmallQueryWithin15SecondsAfterRootLoss`, which failed before.
