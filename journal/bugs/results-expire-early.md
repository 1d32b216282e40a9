# A live job's results expired early, or filled the gateway's heap

Found by reading the journal, and reproduced in tests.

**Symptom.** Beyond 1,000,000 windows, a live job's oldest results expired before their retention. Below that count, its index could
still outgrow a small gateway's memory pool, because only a backfill was ever refused.

**Cause.** [The first design](../oversized-results.md#many-windows) preferred current results to old ones, and bounded the index by a fixed count.

**Fix.** The index expires nothing early. A live job gets 429 once its index exceeds its share of the pool while all indexes hold over half of the pool.
The second condition keeps a short peak of request bodies from pausing a job with a small index. While a job is refused, its held windows get no
`unavailable` versions: they would take the room that expiry frees, and the job would never resume.

**Rejected option.** Refusing at submission a retention that implies too many windows. Nothing in a job file says whether it is live, so that would refuse small backfills.

**Test.** `ResultIndexTest.retainsEveryResultOfOverAMillionWindows` and `ResultIndexMemoryTest`. Both failed before the fix.

**Cost.** Availability. A live job whose retention does not fit the heap now pauses, where it dropped old results. A `job update` with a shorter retention resumes it.
