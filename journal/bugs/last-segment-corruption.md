# Corruption in a stopped broker's last segment is not reported

**Found by** an independent tester of the operator's procedures.

**Symptom.** A broker copied 28 damaged entries from its peers at its start, and results were right. But it logged nothing and `corrupt_input_entries_total` stayed 0, so no alert fired.

**Cause.** Only entries that leave the index are counted. The last segment has no index file, so its damaged entries never enter the index.

**Fix.** Counting all unreadable bytes would also report a torn write or a reused file's old content. In segment version 3, the first entry after each sync has the complement of the segment's marker.
Damage before such an entry was synced, so a start logs and counts it. That costs no byte and no system call. Damage in the very last write stays unreported, since a power loss leaves the same bytes.

**Tests.** `StoreReadinessTest.countsCorruptEntriesOfTheLastSegment`. `countsNoTornWriteAsCorruption` fails if any damage before an intact entry counts.
