# A gateway that ran through a restore deleted the restored input

**Found by** the independent tester of the brokers' storage, and that of the operator's tools. Within 30 s of the documented restore, the brokers held
no input.

**Cause.** The gateway repeated a trim of the discarded history, and nothing noticed that the log had gone back.

**Fix.** A leader's first entry has a random term ID, and the state keeps the last 1,024 (`TermHistory`). A client sends the ID and index of the
latest commit that it has seen. `ClientFilter` holds its message until this broker has applied that index, and compares the IDs. A leader that lacks
the index commits an empty entry, which proves that it has no successor. In both cases the client is told, and exits.

**Test.** `ClusterIdentityTest.clientOfADiscardedHistoryTrimsNothingAndStops`.

**Rejected.** Comparing only offsets or versions: the new history passes them while a node is paused.

**What failed.** The first version stopped clients of a single broker after a plain power loss, which `VoterRecoveryTest` showed. MicroRaft commits
the only voter's first entry before its sync. `ElectionTimer` now elects it without that step.

**Cost.** The operator must start those nodes again, and `cluster start` reports one that exits while it waits. A lagging voter answers only after it
has caught up with the client.
