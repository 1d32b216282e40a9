# `cluster restart` would have mixed incompatible builds

**Found by** reading: fixes have changed the ledger's format and the protocols, so a rolling upgrade would end the gateways of the earlier build.

**Fix.** `cluster.json` has version 3. While a directory has version 2 and one of its nodes runs, every command that starts a node refuses, as for 0.1.0.
It sees only its own directory, so the operator must still stop all machines first. The transport's protocol has version 2, so an old node that still runs elsewhere exchanges no message with a new one.
The brokers' code for running beside the earlier build was then removed.

**Cost.** This upgrade needs a full stop. **Test.** `NodeProcessesTest.upgradesDescriptorOfVersion2OnlyOnceItsNodesHaveStopped`.
