# Corruption in a stopped broker's last segment is not reported (open)

**Found by** an independent tester of the operator's procedures.

**Symptom.** A broker copied 28 damaged entries from its peers at its start, and results were right. But it logged nothing and `corrupt_input_entries_total` stayed 0, so no alert fired.

**Cause.** Only entries that leave the index are counted. The last segment has no index file, so its damaged entries never enter the index.

**Why it is open.** Counting the unreadable bytes would also report a torn write or a reused file's old content as corruption. No fix was attempted.

**Test.** `StoreReadinessTest.countsCorruptEntriesOfTheLastSegment`, which is expected to fail.
