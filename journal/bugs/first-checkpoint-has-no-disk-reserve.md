# The disks kept no room for a job's first checkpoints

**Found by** the developer of the reserve. If the workers were down from a window's start until the disks were full, the job stalled for good once two checkpoints exceeded the last 64 MB.

**Cause.** Gateways took the reserve from the latest checkpoints, which did not exist, or were smaller than the state after the outage.

**Fix.** While a job that relies on checkpoints has a partition that is not ready, and for 2 minutes after that, gateways keep two thirds of its input's size free (`RecoveryReserve`). Workers write checkpoints in that time.
That is room for two checkpoints of any job that fits the disks at all. See [the design](../log-capacity.md).

**Test.** `ResourcePressureTest.keepsDiskSpaceForFirstCheckpoints`. It had a disk of 1,024 KiB, on which its job, with checkpoints of 240 KB, stalls without any outage. It now has 1,400 and 4,096 KiB, and also checks the results. `runsOnADiskOfFourCheckpoints` keeps the first size, and is expected to fail.
Without the fix, the checkpoints exceeded disks of 1,280 and 4,096 KiB by 240 KB.

| disk, KiB | lag after 700 s without an outage | after an outage, with a reserve of half the input |
| --- | --- | --- |
| 1,024, 1,150 | stalled | the checkpoints exceed the disk |
| 1,280 | 3.5 s | 15 s |
| 1,400 to 4,096 | 0.5 s | up to 1 s |

The job thus needs the room of about five checkpoints, so the reserve became two fifths of the disk instead of a third. Smaller disks have [their own fix](small-disk-stops-checkpoints.md).

**What failed.** The first version kept that share for every job. In one run with 600 workers, running totals and 12 brokers of 7.8 GB, all ingest was refused for over 60 s after a pause of the workers, when the disks were half full.
The reserve is inferred to be the cause: it computes to the free space, but no status was sampled, and a second run had no refusal.
The reserve had also assumed five copies of the input. Now a job whose operators all have checkpoints reserves by their ratio to their input, and the share of a broker follows the fault tolerance
(`reservesLittleInAnOutageIfEarlierCheckpointsWereSmall`). A state that grows much faster during an outage than before it can still exceed that estimate.
