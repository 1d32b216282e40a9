# A job was `running` during a recovery, after an update of its partitions

**Found by** a model that checked the promises. With the worker down, an update doubled `source.partitions`. The job then showed no recovery for 65 s, while its windows were `unavailable`.

**Cause.** The new layout inherits only the ended recoveries, and the status read only that layout.

**Fix.** The status and its metric read the recoveries of both layouts. The control state is unchanged, so stored records replay as before.

**Tests.** `PartitionGrowthTest`.
