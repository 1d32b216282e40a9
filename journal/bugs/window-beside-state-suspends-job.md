# A window that fitted the heap, but not beside its job's state, suspended the job

**Found by** the model that wrote the limit for large results. No query of the job got another result.

**Cause.** A window was oversized if it exceeded the heap alone, and otherwise waited for memory, which suspended its job. A retry then returned to `CONCURRENT` after its backlog, so it never reached the smallest policy.

**Fix.** Once the job has dropped all that it can, and would not fit even without other jobs, that window is oversized. It first retries twice with less state, unless an earlier window is oversized already, and a retry now counts with the policy that it started with.
The first version gave up the newest window at once, and a tester found one that a retry could build.
If other jobs take the missing memory, the job is still suspended, because it then resumes without a restart.

**Test.** `OversizedWindowTest.servesOtherQueryBesideAWindowThatFitsOnlyWithoutThePartitions`.
