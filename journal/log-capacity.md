# Releasing the log never needs more of it

## The problem

Gateways refused input at three limits: `max_log_size`, the disks, and the manifest entries. Workers knew only the first, so at the other two they waited for input that could not come.
At the first they wrote checkpoints that released nothing. Table writes passed no limit at all.

## The rules

`LogCapacity` has the figures on which both roles must agree.

1. **Gateways keep the room that a release needs:** twice the rewritten part of the latest checkpoints of all jobs, and for a table write also the size of the job's tables. With more than five brokers, each keeps its share.
2. **Each limit makes checkpoints due before it is reached** (`LogPressure`), in the partitions that hold the oldest quarter of the log, if the checkpoint is smaller than the input.
3. **What no heap bounds counts towards `max_log_size`:** the closed windows that checkpoints keep for the lateness.

## Options

| option | outcome |
| --- | --- |
| Count the whole checkpoint topic towards `max_log_size` | Rejected. A job whose four checkpoints exceed the limit could never release input, and it runs today. |
| Count tables towards `max_log_size` | Rejected. A large table beside a small log is valid, and no window releases it. |
| Publish the manifests' entry count to the workers | Not built, as it needs a new control record. Workers multiply the retained panes, log partitions and gateways. For sparse input that is too high, which costs two early checkpoints. |
| Keep the ratio of 4 between input and checkpoint in a full log | Rejected. A job with a state between a quarter and the whole of its log stopped for good. It now writes up to twice its input in checkpoints. |
| Reserve for every operator | Built first. A distinct count whose state of 107 MB exceeded its input then held 213 MB of the disks for checkpoints that were never due. Such operators are left out. |
| Reserve half of the input for a job without a checkpoint | Not built. It takes a third of the disks from a job that can never have one, such as an unsorted backfill. |
| Reserve a share of the input only around an outage | [Chosen](bugs/first-checkpoint-has-no-disk-reserve.md). The reserve ends by itself, so it stalls no job for good. It grows with the input of the outage, so a takeover reserves little. |

## Cost

Ingest stops earlier on a filling disk, by two checkpoints of every job, and at 60% of the disks while the workers of a job with long windows and no checkpoint yet are down. A job's tables can take at most half of the free space. A job with lateness reaches `max_log_size` sooner.
Workers poll the disks with the log's size, every 10 s or more, and now also before a job's first checkpoint.
