# The root merged every pair of a percentile

**Found by** a model that timed `examples/utility.yaml`. Percentiles and windows over windows took 1.2 to 2.5 s from the close.

**Cause.** Each partition has most pairs of a group and its value or inner window, and one thread added them all.

**Fix.** The partials are divided by key among the shards. [The design](../sharded-merge.md#percentiles-and-windows-over-windows) has the times and the cost.

**Test.** `ShardedHiddenKeyTest`, which was written after the fix.
