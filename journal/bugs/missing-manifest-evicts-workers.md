# Workers that waited for a missing manifest were evicted

**Found by** a review of the known issues. With a manifest on no replica, its workers were evicted every 5 s.

**Cause.** A worker whose cursor is idle after a close takes itself for cut off from the log, and lets its watchers evict it. Its successor does the same.

**Fix.** It opens a cursor on each replica every second (`ManifestProbe`). While two respond, and the job has had no further close, it stays. On the built-in brokers one store can answer for all.

**Can restarts lose a manifest?** They can drop its copies, but it is a function of the ledger, which keeps it until its windows are final. Gateways append it again while a window waits.
`DroppedManifestTest.finishesWindowAfterTwoRestartsOfAllBrokers` checks that at five intervals.

**Test.** `JobLifecycleTest.keepsWorkersThatWaitForAMissingManifest`.

**What failed.** Counting the responses to the repair's reads. Its second attempt starts after the last intact record, and so gets none.
