# A job's own result build suspended it, without end

**Found by** a model that tested the fixes of the workers' memory. Two `CUMULATE` queries over 80,000 keys were suspended 61 times in 310 s on workers of 96 MB. Earlier commits loop too.

**Cause.** A background build reserved most of the pool, and the job's next measurement exceeded the rest. The suspension omitted the build from what the job needs, so each retry seemed to fit, and repeated the attempt.
Keeping a build's input reserved had made this more likely: a median of 500,000 keys, which had been exact after a retry, was suspended or oversized.

**Fix.** No job is suspended for an excess that the running builds will release, and a suspension counts the job's builds. The second alone only turned the loop into retries every 30 s.
The median is exact again in three of three runs. The running totals now reach their third step, which is reported as oversized.

**Test.** `HeapGuardTest.waitsForTheBuildWhoseReservationExceedsThePool`.
