# One late record suspended a cumulative query

Found by a model that tested checkpoints. After 240 steps of 100,000 keys, one late record suspended the job at every retry.

A revision needed one cached slice for each step that was not final. When the cache is full, `StepMerger` now merges the oldest steps that no revision is pending for. A record that is late for a merged step drops that slice, and replay reads the period again.

`ResourcePressureTest.revisesCumulativeStepsInAnyOrderWithMemoryForTheirKeys` shows it. See [the design](../backlog-passes.md) for the rules and their cost.
