# `cluster stop` missed a node with a long command line

Found by an independent tester of the operator's tools.

**Symptom.** With 195 bootstrap servers, `cluster stop` reported success, and the node ran on.

**Cause.** The JDK reports no arguments for a command line above 4,096 bytes, so the process did not look like a node.

**Fix.** The arguments are read from `/proc`.

**Test.** The node of `NodeProcessesTest` now has such a command line.
