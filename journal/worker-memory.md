# One scheduler and one memory pool in a worker

## Problem

10M keys in one job ended every 384 MB worker, again after a restart, and a healthy job stopped with them. Each job's limits were
fractions of the whole heap, and keys had no limit. Each job also ran in every cycle, so its share of the thread followed the length of
its steps, and one job's replay did not yield to another job's live input.

## Scheduling

| option | verdict |
| --- | --- |
| Round robin | A job with 20 ms steps gets 20 times the share of one with 1 ms steps. |
| Strict priority | Replay then needs a second rule to meet its deadline. |
| **Start-time fair queueing**, with weight 9 for live work and 1 for replay and backfills | Chosen. One rule gives both the order and the shares. |

A step ends at the first unit of work after 4 ms. The units are a block, 16,384 keys to decode or index, one slice or checkpoint to
encode or decode, one table's buffered rows, one batch of partials, and one delivery to a merger. **The largest units are still one pass over one
partition's keys**, so they exceed 10 ms from about 500,000 keys in a partition. Splitting those passes needs a snapshot of arrays that live
input changes; more partitions give the same effect. The baseline modes (`full`, `fixed_*`) encode a partition's whole backup in one unit.

## A job that does not fit

| option | verdict |
| --- | --- |
| Stop reading, and keep the state | The job holds its memory for good, and the other jobs cannot grow. |
| Spill to disk | Workers store nothing, and the log already holds the input. |
| Run the partitions in turns | It finishes a backfill, but a live job never catches up. |
| **Drop all of the job's state on that worker** | Chosen. Resuming is an ordinary start from the log. |

Reserving at each array's growth would put a failure path in every kernel. Instead, a job measures itself after each 2 ms of work, and
reserves 1.25 to 2.5 times its largest partition for what the next step may copy. Merges and result builds ask before they allocate.
The largest job gives way, whichever job asked.

Two things assumed that a worker's state lasts as long as its assignment:

- **Senders never repeated an acknowledged batch within one epoch.** An acknowledgement now names the incarnation of the job's mergers. A sender that
  sees a new one repeats everything, and one that hears nothing for 5 s repeats one batch to find out.
- **Backup sessions were numbered from 0 for each partition.** A resumed primary would have continued the standby's old copy with another
  dictionary. The numbers now come from one counter for each process.

## Measured

Three workers, a live job with 2 s windows, and beside it 10M distinct text keys in one window. A worker's pool is 80% of its heap (93% with the
serial collector), less 12 MiB. The 70% of a gateway would refuse the main job on heaps that it ran on: with 4.5M meters and one of three workers
killed, a survivor holds 159 MB in `-Xmx200m`. It still runs there, and drops its standby copies once.

| heap | large job | outcome |
| --- | --- | --- |
| 384 MB | 57-character keys: top 5 and all groups, in 1 and 12 partitions | Suspended. The live job's worst of 148 windows took 0.91 s. The top 5 was exact after a restart with 2 GB. |
| 1 GB | 40M such keys | Suspended; 0.77 s. |
| 384 MB | 8-character keys, all groups | **The root died.** It expanded compacted partials that it had not reserved; it now does. |
| 96 MB | 57-character keys in one partition | **All workers died** while an array of text grew. Half a partition of headroom was a wrong guess: a growing array needs 1.25 times its size, in one piece. |

Measuring after every 2 ms took 13% of a takeover's samples, so the interval now grows with the free memory.

With both fixes, the two fatal cases end in a suspension, and the live job's worst windows take 0.84 and 0.67 s.
The run on `-Xmx200m` was before the larger headroom.
