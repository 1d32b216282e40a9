# The history checker and its faults

**Problem.** The promises concern what clients see while nodes fail. A checker that passes proves little unless its
workload reaches the states in which a promise could break. The first version passed nearly everything, and three of
its own gaps had to be found from its counters and from planted bugs. All runs below were on one busy 32-core machine.

## Injecting faults

All nodes of a local cluster share 127.0.0.1, so a packet filter cannot tell whose connection it sees.

| option | verdict |
| --- | --- |
| A TCP proxy in front of each node | Not built. It needs the launcher to advertise other addresses, and still cannot tell who is connecting. |
| One network namespace per node | Not built. Off loopback the cluster needs credentials, and `cluster start` would go untested. |
| Filters by each process's current source ports | Not built. A new connection escapes until the next scan. |
| One namespace, and a preloaded library that binds each process to its own 127.x source address | Chosen. `tc` then matches that address and the node's listening ports. The same library shifts the clock and fails file writes. |

The test kernel had no `netem`, so a slow link is a rate limit, not a delay. A network, clock or broker disk fault that
touches no packet or system call fails the run, since it would otherwise pass unnoticed.

## What the runs showed

| run | faults | readings | windows | approximate | violations |
| --- | --- | --- | --- | --- | --- |
| every fault once, replay at 50,000 rows/s | 40 | 78.8M | 1,566 | 0 | 337, all from one bug |
| replay at 10,000 rows/s, faults aimed at window ends | 14 | 22.6M | 477 | 24 | 0 |

The bug: for a moment after its restart, a gateway answered 404 for a job with published results. It is fixed.

**Gap 1: no approximate version.** In the first run replay always finished before the window's end, so not one bound
was checked. Replay is now slower, and two faults in three begin within 2 s of a long window's end.

**Gap 2: no rounded sum.** Rankings and distinct counts came out approximate, but sums were exact at once. The guess
that a sum needs many groups to be rounded was wrong: 3,000 and 300 feeders behaved alike. A sum is rounded only if one
partition's share is large, and a signed one only after an earlier window has given its magnitude. The tests now use few
partitions and feeders, and `fan-in` measures a job's second window.

**Gap 3: no race with a close.** Named producers hold every window open, so no record was ever late and no outcome
unknown. An acknowledgement before `Commit` went uncaught. One anonymous producer now sends its batches 300 to 650 ms late,
once each, also to paused gateways.

| planted bug, 4 faults each | violations |
| --- | --- |
| no deduplication | 8 |
| read without a barrier | 35 |
| bound rounded inward | 18 |
| partial counted twice | wrong bounds at once, and windows that never became exact; stopped before the final count |
| acknowledgement before `Commit` | 0 before gap 3 was closed, 12 after (0 without the bug, with 24 uncertain windows) |

At 35dce9d each bug ran again on a 4-core VM, with 8 faults:
`faults --faults '^(kill|pause|partition):(gateway|rack|rack-workers)$' --duration 4m --ignore-delays --seed 1`. In the table's order, they gave
4, 32, 18, at least 24 (stopped while it waited for exact results) and 36 violations.

## The oracle's speed

CPU time per reading with 9M meters, over three windows of 80M readings, of which 15 to 21 ns regenerate the batch.
The machine's load average was 50 to 75, so these are rough.

| version | ns |
| --- | --- |
| one loop over the rows | 119 to 131, or a whole core at 8M readings/s |
| a branch-free pass first touches the cells of 256 rows | 48 to 57 |
| and transparent huge pages | 35 to 47 |

## Cold starts

In small runs on the busy machine, a new cluster's first window took 2.2 to 3.9 s, and later ones about 1 s. Scenarios
now begin with a stated warm-up on a throwaway job, whose values are checked and whose delays are not.
`--warm-up 0s` measures the cold start.

## The runs before the first clean hour

All on 6 cores of a busy machine, with the data on tmpfs. No run had a wrong value or bound.

| run | faults | violations | cause |
| --- | --- | --- | --- |
| `--once --seed 4` | 40 | 9 | Another program exhausted the machine's memory, and everything stalled for 14 s, the checker too. Three of the nine showed a real gap in the [deadline of a late close](closing-windows.md). |
| seed 5, 22 minutes | 54 | 6 | The cold first window took 2.3 s. One window took 2.5 s at a leader election, while a second cluster started on the same cores; no later election repeated that. A [slow broker clock](wall-clock-steps.md) stayed within the limit by luck. |
| seed 6, network faults of brokers, 6 minutes | 19 | 12 | The first windows, on cores shared with the run above. |
| seed 7, slow broker links of up to 80 s | 10 | 131 | 125 from a [saturated link](partial-connectivity.md), and 6 in the first windows. With fencing, 0. |
| seed 8, clocks and slow links, 9 minutes | 19 | 3 | The cold first window took 3.2 s, beside another cluster. |
| seed 9, long pauses and partitions | 17 | stopped early | The cold first window took 4.2 s. Gateways had no [warm-up](cold-start.md) yet; with it, three starts took 1.4 to 1.9 s. |
| **the default hour, seed 1, at b180e0b** | 131 | **0** | It was run once, and began on idle cores. Its first window took 1.5 s. |

Random short faults had hidden two of these bugs, since a fault of 8 s cannot break a limit of 15 s. Listing each fault's slowest
result showed the two whose delay equalled their duration.
