# `cluster stop` stopped nothing after its directory was renamed

**Found by** an independent tester of durability. The command printed "All nodes have stopped", and all of them ran.

**Cause.** A process was recognized only by a `--data-dir` under the present path, which keeps a copy from controlling the original's nodes.

**Fix.** A recorded process also belongs to the directory that holds its open output file. If that cannot be shown and its own directory is gone, as after a move
to another file system, the command fails and names the process.

**Test.** `NodeProcessesTest`.
