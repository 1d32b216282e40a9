# A batch that was corrupted during the upgrade was omitted

**Found by** the independent tester of the operator's tools. One bit of a batch's length changed on one of three replicas of 0.1.0, between that broker's scan and the copy.
The upgrade succeeded and deleted all Kafka logs, and an exact result had 1,780 of 2,000 rows.

**Cause.** The copy checked only the checksums of the batches that Kafka's iterator returned. They cover neither the length nor the base offset, and a length beyond the buffer ends the iterator without an error.

**Fix.** A broker checks the bytes of an extent against its offsets before it sends them. On a mismatch it sends none and scans its log again, so the next plan takes those records from another replica or refuses the upgrade.

**Cost.** One more checksum of each copied batch.

**Test.** `CopyPlanTest.withholdsAnExtentWithAnyBitFlippedAfterTheScan`.
