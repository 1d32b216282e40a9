# A broker whose directory had disappeared stopped all ingest

Found by an independent tester of the brokers' storage.

**Symptom.** Every request got 429 with "0 bytes of free disk space", and the broker stayed ready.

**Cause.** `File.getUsableSpace` reports an error as 0.

**Fix.** `FileDisk` throws, and the store then reports no usage and is not ready.

**Test.** `FileDiskTest`.
