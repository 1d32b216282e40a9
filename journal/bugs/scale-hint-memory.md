# Scale hints exhausted the root's heap

**Found by** the independent tester of the workers: with an error budget, a window of 250,000 groups ended all workers, and without one it was `unavailable`.

**Cause.** The root copied all keys once for each measure before any size check, and every worker kept the decoded copies uncounted.

**Fix.** The measures share one table of keys. The root sends empty hints if they would exceed a tenth of the job's free memory, and forwarding and decoding check for room too.
Received hints are reserved, and are dropped before a job is suspended. The message's format is unchanged.

**Test.** `WorkerMemoryTest.sendsNoHintsThatExceedTheirShareOfMemory`, which saw eight times the merge traffic before.

**Cost.** Such a job rounds its backups without hints.
