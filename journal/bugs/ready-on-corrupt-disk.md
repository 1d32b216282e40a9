# A broker was ready before it had checked its disk

Found by an independent tester of the brokers' storage.

**Symptom.** Each broker in turn restarted with the same record damaged, and was ready without a repair. The window stayed `unavailable`.

**Cause.** A start trusted the index files and the names of the blobs. The scans that would have found the damage run at 8 and 2 MB/s.

**Fix.** The first scan of `Scrubber` and of `BlobRepair` has no pauses, and readiness waits for both. The cost: every start reads the whole
disk before the broker is ready. It serves requests meanwhile.
The `cluster` commands therefore wait a second longer for every 10 MB of log.

**Test.** `StoreReadinessTest.corruptDiskIsRepairedBeforeTheStoreIsCaughtUp` and `BlobVerificationTest`.
