# Stored windows exceeded the limit of the log

Found by a model that tested the limits. A job with `max_log_size: 128MiB` and a lateness of a day held 540 MiB, and would have reached 30 GiB.

The limit counted only the input, which checkpoints replace by closed windows. Those now count too. `LogCapacityTest` shows it. See [the design](../log-capacity.md) for the rules and their cost.
