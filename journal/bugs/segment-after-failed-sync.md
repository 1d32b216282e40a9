# A store acknowledged entries that a failed sync had left in the page cache

Found by an independent tester of durability.

**Symptom.** After a failed `fsync` and a restart of the process, a repeated append was acknowledged. A later power loss showed that this
copy had never reached the disk.

**Cause.** Linux marks the pages of a failed sync clean. Recovery read the entries from the cache, and its own sync had nothing to write.

**Fix.** `SegmentFile.recoverContent` writes every intact entry again before it syncs. That covers the start and the scrubber, and costs one
more write of each segment without an index, normally one.

**Test.** `SegmentRecoveryTest`.
