# A disk that was lost during the copy stopped the upgrade for good

**Found by** the independent tester of the operator's tools. A broker with older segments than the others failed during the copy, and returned on an empty disk. It exited
with `NoSuchFileException`. After a restart of all nodes, the copier repeated "firstOffset=133 exceeds endOffset=16" for ever. No Kafka log was deleted.

**Cause.** The copier kept its first plan, and asked the empty broker for its old extents. A new plan started beyond the records that the first had imported, and an ordered topic can have no gap.

**Fix.** A broker answers without bytes for an extent that its inventory lacks, and the copier then plans again. `importEndOffset` discards the records of a topic that ends before the plan's start;
Kafka had already trimmed those on another replica.

**Rejected.** Deleting the copied topics for each new plan. A delayed deletion could follow the cut-over.

**Cost.** One or two more commits for each partition. Records that an earlier plan imported are kept, even from an unacknowledged tail that only the lost disk had.

**Tests.** `RepeatedImportTest` and `CopyPlanTest.brokerOnAnEmptyDiskReportsThatItLacksAPlannedExtent`. The new plan itself is covered only by the tester's script, which passes on real processes.
