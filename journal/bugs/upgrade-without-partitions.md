# A broker of 0.1.0 that had lost all partitions became an empty cluster

**Found by** an independent tester of the operator's tools. Release 0.1.0 refused the directory of its only broker. The upgrade reported a ready cluster, without jobs.

**Cause.** Only a partition's directory started the migration, so nothing read `log/synced-ranges`.

**Fix.** A synced range starts it too, and the copy then names the missing partition. That excludes a directory that is fenced, or has a Raft journal, because a finished migration leaves the file.

**Test.** Two cases of `MigrationStartTest` failed before. On real processes, one broker refuses to start, and upgrades once its partitions are restored. One of three is refilled.

**Cost.** None.

**Limit.** Without `synced-ranges`, the directory counts as one whose loss the operator has accepted.
