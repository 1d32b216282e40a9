# A delayed batch was counted in the next job of that name

**Found by** an independent tester of the clients. A proxy held a plain HTTP producer's attempt while its job was cancelled and submitted again.
The new job then counted 2,000 records instead of 1,000.

**Cause.** As in [the delayed cancel](stale-cancel.md).

**Fix.** `Job-Id` settles it for clients that send it. For the others, the gateway checks that the client is still connected, after it has resolved the
name and read the body. It does so only for a name that it has seen deleted, so other jobs pay nothing, and their clients may still half-close.

**Limits.** The check cannot see a close that has not arrived, as behind a proxy that keeps its connection. A submission has no ID yet, so it has only this check.

**Test.** `ResubmittedJobIT.refusesAbandonedWritesOnlyOnceNameIsReused`.
