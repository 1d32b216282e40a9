# A new data directory, and a blob of a crashed process, were not synced

**Found by** a reading of the code, as leads of the independent tester of durability. Neither was shown on real processes.

**Cause.** The launcher and the broker's lock created the data directory before `FileDisk`, which synced only the entries that it created itself. And a blob whose process ended between the write and
the sync passed the next start's check from the page cache, and then counted as a copy.

**Fix.** Each new directory is synced in its parent. A starting voter syncs each blob that it verifies.

**Test.** `DirectorySyncTest` and `BlobVerificationTest.voterSyncsABlobThatAnEarlierProcessHasOnlyWritten`.
