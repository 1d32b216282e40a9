# A build on one thread suspended a small job on the other threads

**Found by** a model that tested the fixes of the workers' memory. With `--worker-threads`, a live job of 0.4 MB was suspended, and its results were up to 30 s late.

**Cause.** Each thread's `HeapGuard` saw the shared heap, and took memory from its own largest job.

**Fix.** Of a process's workers, only those with a running build give way, or else the one with the largest reservation.

**Test.** `HeapGuardTest.suspendsNoJobWhileAnotherWorkerOfTheProcessBuildsAResult`.
