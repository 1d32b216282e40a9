# A worker's log cursors prefetched several times their budget

**Found by** a model that ran [the main job on full heaps](../backlog-passes.md#the-main-job-on-full-heaps). After a lag of 70 s, all three workers suspended the job at 77 to 84 MiB of a pool of 104 MiB.
Another 25 to 28 MiB were still reserved just after each suspension, and the log's reads have a budget of 13 MiB. The job seemed to fit, so its first retry repeated the attempt.
That the reads held those bytes is inferred: the log does not name the owner.

**Cause.** A cursor subscribed as it opened, with the budget divided by the cursors so far. Of those that opened together, the first got all of it, the second half, and so on.
A store's credit cannot be withdrawn, so eight cursors fetched 2.7 times the budget. The transport allocates those bytes outside any job's step, where an `OutOfMemoryError` ends the worker.

**Fix.** The cursors of a step subscribe at its end, when their requests left anyway.

**Test.** `CursorMemoryTest`.

**Left.** A cursor that opens in a later step still gets its share at once, while the earlier ones keep what they have fetched until it is read.
