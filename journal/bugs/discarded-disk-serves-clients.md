# A discarded disk served the restored cluster's clients

**Found by** a model that tested the operator's tools. A restore missed one broker, which kept its witness. Healthy nodes exited with "the brokers no longer have commitIndex".
In a second case, restarting stores took its metadata, in which a job was cancelled, and **deleted that job's input**.

**Cause.** The witness admitted the broker without any comparison, and every admitted broker answered every client. Clients keep the metadata with the highest version.

**Fix.** A broker that knows no leader serves only clients whose latest commit is of its own latest term, and tells none that its history is lost. Reports and Raft messages count only after
the two histories have matched, also between current disks. A store starts only once its broker has known a leader.

**Test.** `PartialRestoreTest.discardedDiskReachesNoClientOfTheRestoredCluster`.

**Cost.** A restart takes one more round trip. A node that starts while there is no leader reads nothing until there is one.
