# One merge for a close

This continues [merging during the watermark delay](early-merge.md).

## Problem

With 600 workers on shared hosts, results took a median of 0.97 s, against a limit of 0.60. The early merge served 9 of 54 closes in one run, and 0 of 7 steady closes in the next.
After it failed, the tree merged all 37 MB again, behind the copies of the early merge. Traces showed why it failed:

| cause | evidence |
| --- | --- |
| It needed an early partial from every partition. | Mergers, which were never idle, often computed none. A partition without rows never did. |
| A block without rows of one partition changed that partition's digest term, but not its row count, so it sent nothing new. | The root had merged at 280 to 320 ms, after the last rows, and its digest still matched in 1 of 7 closes. That this was the cause is inferred. |
| Any different digest replaced the previous one, so the slower replica of a leaf could replace a newer merge with an older one. | In the code. |
| Straggling requests moved the start of later early closes to 400 to 600 ms, or used up the three attempts. | At the peak, most closes had a request after 300 ms. |

## Options

| option | verdict |
| --- | --- |
| At the seal, each partition confirms its early partial with a digest, and each merger verifies its inputs. | Not built. Every result would wait for the slowest of 600 seals, on the slowest machine. An acknowledged combination of several partitions also becomes unusable when one of them changes on another worker. |
| **The root still verifies the sum. A seal sends only a partial that has changed, into the same merge.** | Built. An unchanged partition has no part in the close, and a late one delays only the mergers above it. |
| Remove the outbox for live windows, and give the early messages acknowledgements. | Not built. It is a second implementation of retries, relays and flow control, and doubles the messages. The outbox instead holds its copy for 700 ms, and a worker that refuses a batch floods a cancellation. |
| Send differences after a late request. | Not built. A sum has a difference, but a ranking that has dropped members has none. A warm leaf merges all 25 inputs again in 4 ms. |
| Send 8 instead of 20 members for each group, and verify at the leaf that no partition had more among the first 20. | Not built. By calculation it cuts a partial from 60 to 36 KB, and fails in 0.5% of the closes, and in every close of skewed data. Transit now takes a median of 10 to 30 ms, before the close. |

Each batch carries its inputs' block counts. A partition applies only committed blocks, so the batch with more blocks is the newer one, whoever sent it and whenever it arrives.

## Two roots

Both replicas of the root have the same results. If both always appended them, the results topic would double. So the alternate waits 15 ms for the root's announcement.
At first that announcement ended its wait. On a machine with 60% steal time, the root then took up to 400 ms more for its builds and appends, so the alternate now also needs a second announcement, of durable results, within 50 ms.

## Measurements

Times count from the window's end. The fleet has 600 workers on 30 shared hosts; each figure is from one run, and the builds also differ in the JIT options and the placement of mergers.

| build | median, steady | median, peak | loss of a rack of workers |
| --- | --- | --- | --- |
| 2290b97f | 964 ms | 971 ms | 890 ms |
| d7ae1524: one merge, two roots, direct digest, pruning, earlier start | 693 ms | 842 ms | 816 ms |
| 3f3079e8: a merger's own partition first, waits between repetitions, and a faster close in the gateways | 649 ms | 655 ms | not run; 990 and 764 ms with the leader |

With `--running-total 24h`, d7ae1524 had medians of 906 and 1,275 ms, and a worst delay of 2,052.

[Shared hosts](shared-hosts.md) has later runs. The changes were measured only in these groups, apart from the pruning. `benchmarks/run shared-hosts --workers 40` on 8 cores, median of three runs' medians. The second build also has faster rendering.

| build | no slow rack | a slow rack | a slow root | worst close with a slow root |
| --- | --- | --- | --- | --- |
| b629309e | 894 ms | 752 ms | 1,062 ms | 3,166 ms |
| 817754cc | 754 ms | 728 ms | 773 ms | 1,750 ms |

**One machine.** `gridwell --long-window 40s` with 6 workers on 8 cores, three alternating pairs, with every value checked, while other work ran on the machine's other cores. The second build has only the changes of this entry.

| build | median, ms | p99, ms | at a rack's loss, ms | worker cores |
| --- | --- | --- | --- | --- |
| a267c73d | 613, 633, 623 | 672, 732, 657 | 618, 633, 622 | 0.71, 0.85, 0.78 |
| with these changes | 579, 582, 581 | 650, 700, 677 | 593, 628, 595 | 0.77, 0.76, 0.85 |

The CPU times differ by 2% on average, and by 19% between runs of one build.

**Pruning by itself.** A leaf appended all members of its inputs before it selected any, and small heaps promoted those arrays. `MemberPruner` drops the members below each group's cut-off.
For 25 partials of a top 20 in 200 groups, with the JVM options of a small worker, on a shared machine:

| | allocated | retained | CPU time, first merge | CPU time, warm |
| --- | --- | --- | --- | --- |
| before | 15.7 MB | 2,393 KB | 19 ms | 2.5 to 2.8 ms |
| after | 7.0 MB | 165 KB | 20 ms | 1.9 to 2.5 ms |

## Wrong guesses

- **That merging first, beside the early close, would be enough for mergers.** In nearly every close of the next fleet run, the last partial was a leaf merger's own: 90% of the partitions were done at 330 ms, and these at 500 to 900.
  Each operator, and then the send, waited for a step without input. A worker that receives 50 partials has hardly any. It now closes a partition and sends it in one step, before any merge.
- **That eight attempts at 20 ms cost little.** While a slow producer held a pane, each of its requests repeated all partials: 200 to 530 MB a close at the peak, and 1,381 MB at a loss of the leader's rack. The waits are now 20, 60 and 130 ms.
- **That leaves would waste their time on merging again after each replaced input.** In the traces, the critical leaf finished within 1 to 25 ms of its last input. No delay was added for that.
- **That two replicas make a relay unnecessary.** While two racks could not reach each other, each replica lacked the other rack's inputs, and windows took 1.3 to 1.6 s after the close in the simulation. A silent merger now gets a relayed copy, and they take under 0.2 s.
- **That the digest could precede the manifests without any other change.** Seed 15 of the simulation failed, after that commit had reached the main branch. 77d19364 made the digest wait, and 3d128125 and ea71db03 removed the wait again.

## Checks

`EarlyMergeTest` and `EarlyWindowTest` cover the rules above. The simulation catches the planted bugs `early-merge-unverified` and `early-partial-stale` in seeds 5 and 0.

## What remains

- A normal close of 600 workers still sends 95 MB: two copies of 37 MB, and about a quarter more from the standbys that duplicate slow workers. Repetitions raise that to 160 to 430 MB at the peak.
- **Ten times the groups, with string IDs, in 96 MB heaps.** At 3f3079e8, results took 2 to 36 s; 2290b97f delivered 4 of 17 windows. The leaves were done at 600 to 900 ms.
  But each root got two operators from 24 leaves in two replicas, at 790 KB each: 76 MB. It collected for up to 7.5 s of a 10 s window, and ran out of direct memory.
  A window now merges early only if a merger's inputs take at most a sixteenth of its memory. Results then took [1.3 to 7.7 s](slow-machines.md#limits), and 38 MB still pass through one root. The fix is to divide the groups among several roots (`LargeEarlyPartialTest`).
- With `--running-total 24h`, the targets were missed at d7ae1524, and [later only by the worst window](slow-machines.md#limits).
- Hopping windows, sharded queries, jobs with `allowed_lateness` and partials above 1 MiB still merge once, after the seal, with no second replica.
- 48 of the 600 workers are both a partition's primary and a leaf. They receive 3 MB during their own close.
