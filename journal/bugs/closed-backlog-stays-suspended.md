# A backfill with one close never got its results

Found by a model that tested the limits. 800 windows were loaded and then closed at once, on heaps of 128 MB. None got a result.

The cause and the fix are those of [a lagging producer](lagging-producer-suspends-job.md). The keys of dropped panes are dropped too. `BacklogPassTest` shows it. See [the design](../backlog-passes.md) for the rules and their cost.
