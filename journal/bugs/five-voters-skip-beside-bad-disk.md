# Five voters resumed beside a bad disk and an absent voter

**Found by** a review of the fault model, which excluded the case: one old disk, one bad disk and one voter down lost records.

**Cause.** After reboots, four voters sufficed even if one of them was known to be empty or corrupt.

**Fix.** `RecoveryQuorum` then counts only disks with a witness.

**Test.** `FiveVoterTest.waitsAfterARebootWithOneVoterDownAndOneEmptyDisk`, which replaces a test that expected the log to resume.

**Cost.** That recovery waits until a broker runs at the absent voter's address, on any disk.
