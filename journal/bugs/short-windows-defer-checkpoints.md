# Windows of 1 s limited a worker to one checkpoint in 2 s

**Found by** `FaultsIT`, whose anonymous producer got no answer for a minute in three runs. The last had added a query of 1 s, and then multiplied the partitions to 96.

**Cause.** Near a close, a checkpoint waits up to 2 s. With windows of 1 s a close is always near, and each checkpoint restarted that wait. The log is released only after two checkpoints of every partition, which took minutes, so it stayed full.
In four further runs on real processes, the checkpoints stood still for 60 to 80 s while that query existed.

**Fix.** Once the wait has expired, the worker writes all checkpoints that are due.

**Wrong guess.** The first two failures were put down to [the log's measured size and its gradual release](../checkpoints.md). Those were real stalls too, but probably not these.

**Test.** `FullLogAfterOutageTest.acceptsAnonymousRequestsSoonAfterAnOutageWithShortWindowsAndManyPartitions`, which failed before.
