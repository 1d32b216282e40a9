# Replay did not fit beside the live windows

Found by a model that tested the limits. A job that used 75 of 104 MiB never recovered from a 30 s outage of its workers.

A partition held the open windows of live processing and of replay together, and so did every retry. A retry now reads the windows in order, with one state. The job is still suspended once, for 2 s.

`ResourcePressureTest` shows it. See [the design](../backlog-passes.md) for the rules and their cost.
