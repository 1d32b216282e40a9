# A step that exhausted the heap ended one worker after another

**Found by** the models that tested limits, in eleven scripts, each with another estimate that was too low. Random jobs on small heaps then found three more in their first 14 seeds.

**Cause.** Workers ran with `-XX:+ExitOnOutOfMemoryError`, and the job's roles moved to the next one.

**Fix.** The error suspends only that job, and a build is cancelled before the heap is full. [The design](../heap-exhaustion.md) has the options.

**Tests.** `HeapExhaustionTest`, `HeapGuardTest`, and on real processes `HeapExhaustionIT` and `RandomLargeJobsIT`.
