# A full log repeated an unchanged checkpoint

Found by a model that tested the limits. An idle job at `max_log_size` wrote 50 MiB every 10 s, until the disks were full.

A full log made a checkpoint due for every operator at every close, although another operator held the input. It now does so only for partitions that hold the oldest quarter of the log.

`LogCapacityTest` shows it. See [the design](../log-capacity.md) for the rules and their cost.
