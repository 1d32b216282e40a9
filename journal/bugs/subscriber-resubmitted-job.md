# A subscriber dropped the results of a resubmitted job

**Found by** an independent tester of the clients. A subscriber that reconnected only after the resubmission kept running, and its last values were the deleted job's.

**Cause.** It compared the new job's versions with the old job's.

**Fix.** A stream names its query with `Query-Id`, and the subscriber fails when that changes, as it does when it finds no job. Forgetting the versions would
have left the caller with deleted windows that the new job never replaces.

**Test.** `RidethroughClientTest.subscriberKeepsFailingOnceItsQueryIsReplaced`.
