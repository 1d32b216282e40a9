# Split panes filled the manifests, and stopped a backfill

Found by a model that tested checkpoints. A weekly window with 96 log partitions got 429 for good after 42 MB.

Only a second checkpoint releases manifest entries, and only input made one due. Workers now estimate the entries, and write checkpoints from half of the limit on.

`LogCapacityTest` shows it. See [the design](../log-capacity.md) for the rules and their cost.
