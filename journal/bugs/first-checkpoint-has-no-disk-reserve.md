# The disks keep no room for a job's first checkpoints (open)

Found by the developer of the reserve. `ResourcePressureTest.keepsDiskSpaceForFirstCheckpoints` shows it, and is expected to fail.

Gateways take the reserve from the latest checkpoints of the open windows. If the workers are down from a window's start until the disks are full, there are none. The same holds for what the state has grown by during an outage. The job stalls if two checkpoints exceed the last 64 MB. See [the design](../log-capacity.md) for the rules and their cost.
