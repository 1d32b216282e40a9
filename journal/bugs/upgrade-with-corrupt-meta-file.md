# One corrupt `meta.properties` stopped the upgrade

Found by an independent tester of the operator's tools.

**Symptom.** With that file empty on one broker, the broker exited, and the others waited for it.

**Cause.** A missing cluster ID was taken for another cluster's.

**Fix.** A malformed file counts like a missing one, as one lost disk. A well-formed wrong ID is still refused.

**Test.** `MigrationStartTest.corruptMetaFileCountsAsALostDisk`.
