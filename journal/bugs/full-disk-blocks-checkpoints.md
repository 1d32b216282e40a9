# Full disks blocked the checkpoints that would free them

Found by a model that tested the limits. After an outage of the workers had filled the disks, every job was refused for good.

Input could take all but 64 MB, and a release needs two checkpoints. Gateways now keep that room, and filling disks make checkpoints due.

`LogCapacityTest` and `ResourcePressureTest` show it. The script waits for the disks to fall below 325 MiB, which input can no longer cause. With 560 in its place, the script passes. See [the design](../log-capacity.md) for the rules and their cost.
