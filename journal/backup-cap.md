# Capping backups without starving them

## Problem

A surge must not flood the network with backups, and a saturated worker must not spend more than 3%
on them. But a backup that the cap holds back can make a window late or unavailable.

## What was tried, in order

| version | what happened | change |
| --- | --- | --- |
| A fixed 2.5% of each worker's time | `fan-in` (200 partitions, 2M meters, replay held back): all three long windows were unavailable in both phases, 12,777 groups. The workers were nearly idle, but 400 cold encodings a pane cost more than 250 ms. | An idle worker may spend up to 40% more. A job with a replay limit gets four times the cap. A primary with a pending backup does not advance the position from which its standby reads live. After these three together: 0 unavailable groups. They were not measured apart. |
| The idle share followed the time spent on live input | At saturation backups took 37% (as then measured, see below). Backups lowered the live share, which raised their own cap. | It follows all busy time: 5.5%. |
| The controller's own planning was not counted | Planning alone took 2.1% in `mode: none`, on cold code. | It counts against the cap, and runs five times a second instead of ten: 0.5% in `mode: none`. |
| The idle share fell with the square of the load, base 2% | 6.8% at saturation. Three workers that share one core each look only about 70% busy (an estimate). | Fourth power, base 1.5%: 3.3%. Then base 1%. |
| The byte cap followed each worker's own history | `surge`: the peak was 19.5% of the log's traffic. Two workers restarted during the ramp and had seen only the surge. | Primaries pass their baseline to their standbys, and a worker adopts a far longer history than its own. |

The 37% is inflated: the first version of `trade` divided elapsed time on the event loop by CPU time,
which triples when three workers share a core (`mode: full` showed 180%). It now divides by the
loop's busy time, which leaves out the fetch threads and so errs high.

A minimum over recent rates was rejected on paper for the baseline, because one ingest stall would drop
the cap for ten minutes. The median was rejected because a surge lifts it once it is half the history.

## The burst went to the wrong backups

Each row is one run of `trade --modes adaptive --saturation-span 0s --long-window 1m --second-window --worker-cores 2 --rate 8000000`
on a shared machine, and adds to the row above.

| change | bytes a reading | delay after the loss |
| --- | --- | --- |
| none (49c82e2) | 0.276 | 2.35 s |
| late checkpoints leave out light keys | 0.277 | 2.48 s |
| a task that is barely due leaves 70% of the burst to later ones | 0.257 | 3.58 s, beside heavy builds |
| a faster fold and the [changes to the takeover](takeover-cost.md), on a quieter day | 0.201 | 1.35 s |
| for comparison, `error_budget: 0` | 0.728 | 0.77 s |

## The key dictionary

It is the largest transfer, 81 MB for 9M meters, and a change of primary or standby sends it again.
Until it has arrived the partition has no backups. Two ways around it were considered and not built:

- The standby could rebuild the keys from the last sealed pane, with the primary certifying how many
  prefix keys that pane lacks. That adds a pane of replay to every takeover, and works only where every
  key reports in every pane.
- A successor could send its dictionary to the current primary before the move. The bytes are the
  same, and a move would take 45 s at the cap for 2M readings/s.

Instead, standbys are not rebalanced late in the longest window. That was added from arithmetic
before the first full `surge` run, so its own gain is not known.

With 50M meters the dictionary took minutes under a cap that followed the input alone, and a loss in that time took 8.0 s. The cap now
has a floor of 0.2 bytes a second for each key, so any dictionary of 64-bit keys arrives in 45 s.
