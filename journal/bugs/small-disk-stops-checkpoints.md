# A small disk kept room for checkpoints that were never due

**Found by** a model that tested the reserve for [first checkpoints](first-checkpoint-has-no-disk-reserve.md). On disks of four to five checkpoints, ingest stayed at 429 for good.

**Cause.** Two checkpoints were stored, and gateways kept room for two more. Less input than one checkpoint fitted beside them, and workers wrote a checkpoint only for more input than its size.

**Fix.** Once only the reserves are free, a 32nd of that input suffices for an operator whose room the gateways keep (`LogPressure`). Disks with any other free space are not affected.

The job of the test sends 8 KB/s, and has checkpoints of 240 KB. The table has the share of that rate that was ingested from 100 to 600 s, in the simulation without an outage.

| disk, KiB | in checkpoints | before | after |
| --- | --- | --- | --- |
| 800, 900 | 3.3, 3.75 | 0 | 0 |
| 1,024 | 4.3 | 0 | 34% |
| 1,088 | 4.5 | 0 | 49% |
| 1,150 | 4.8 | 0 | 85% |
| 1,280, 1,400 | 5.3, 5.8 | 100% | 100% |

**Test.** `ResourcePressureTest.releasesInputThatIsSmallerThanItsCheckpointOnAFullDisk`.

**Cost.** On full disks, a job writes two checkpoints every 10 s. At 1,280 KiB that was 432 instead of 290 partitions' checkpoints in 600 s.

## Still open

| case | option | verdict |
| --- | --- | --- |
| The disk holds fewer than four checkpoints. | Keep room for one, and write the second only after the oldest is trimmed. | Not built. The partitions write independently, and the trim is one time for all operators, so it needs an order among all workers. It would only move the limit to three. |
| The workers are down before the first checkpoint, on a disk of under five. The two first checkpoints then exceeded 1,024 KiB by 63 KiB. | Reserve half of the disks instead of two fifths. | Not built. Every new job with long windows would take a sixth less input in an outage, for a case that `runsOnADiskOfFourCheckpoints` would still fail on its rate. |
