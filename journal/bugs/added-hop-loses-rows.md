# Checkpoints omitted rows of an added hopping query

**Found by** a model that tested checkpoints, on real processes.

**Symptom.** An update added a `HOP` query to a job with split panes and no `allowed_lateness`. 500 records arrived after their slide, before the query's first window had ended.
After a restart, or an update of `partitions`, the exact result had 2,201,000 rows of 2,201,500.

**Cause.** The slides inside an added query's first window end no window, so their rows stay on time, and arrive as late blocks. A worker keeps them apart from their slices.
Checkpoints stored and loaded such rows only in a job with lateness. Without lateness, they were also never freed.

**Fix.** Every checkpoint of a hopping window stores them, and every restore loads them. Without lateness the source is the open windows' copies, which are complete also after a takeover from a backup.
The rows by position are not, and nothing would have read their input again. The checkpoint has the same form as with lateness, so a later update may add that.

Making those slides close rows was the other option. It would have rejected rows of windows that are still open, and changed the replay of stored ledgers.

**Checkpoints of 00fc8218.** They lack the mark `storesAllLateRows`. If the latest may lack rows, a worker uses the previous one or the input, which still has the rows since then.
Earlier rows are gone, and the job's status names the first windows of the query under `suspect_windows`.

**Tests.** `CheckpointTest.keepsRowsThatArriveAfterTheirSlideInTheFirstWindowOfAnAddedQuery`, and `UpdateFormatsTest`.
