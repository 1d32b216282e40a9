# Hedged takeover and slow eviction

## Problem

A takeover was serial: detect (0.5 to 4 s), append to the control log, decode and index every key, open a cursor, read, close.
A short timeout evicted healthy workers, and six adaptive rules had grown to excuse stalls, cold starts and takeovers.

## Timeline

The worst case: a rack freezes at the close, 500 ms after the window's end. One of four survivors takes 750,000 keys, at 8M readings/s.
Times are milliseconds from three such pauses on warm workers, on Kafka and a machine at a load average of 45. Rooflines are arithmetic.

| step | roofline | measured |
| --- | --- | --- |
| notice the silence | a round trip; the rest is the margin against needless hedges | 120 to 160 |
| control log | 0 | 0 |
| decode and index keys | 0 | 0, as the standby has done it |
| decode values | 2 backups at 1 ns a key: 2 | 22 to 49, before the one-pass codec |
| aggregate 1.5M rows and seal, with the worker's own input | 22 ns a row: 33 | 70 to 108 |
| wait for fetches, the collector and a core | 20 MB at 1 GB/s: 20, overlapped | 75 to 246 |
| merge, build, append, deliver | about 10 | 35 to 175 |
| delay from the window's end | about 660 | 976, 1,049, 1,084 |

Workers log this split for each takeover (`Caught up with job=`). The first takeover of that run took 2.2 s: two standbys read 4M rows.

## Decisions

| decision | rejected alternative |
| --- | --- |
| A standby keeps keys both encoded and decoded, and rebuilds the decoded form after a hedge. | Consuming the copy makes every needless hedge cost a whole dictionary on the network. The decoded form is also the first thing to drop when memory is short. |
| Probes are on demand, and fast only around a close. | Constant 40 ms heartbeats would be most of a small worker's wake-ups. |
| A heartbeat says for how long its sender has owed a partial. | A merger could ask for a hedge, but only knows that some input is late, and may itself be the one that stopped. |
| A hedge outlasts the primary's return by the length of its silence. | The primary answers at once, and then has that much input to catch up on. |
| Only hedges whose primary returns use up the budget, and a saturated worker starts none. | Charging every hedge would delay a second real failure. |
| A worker in a third rack hedges from the log if the standby is gone too. | A second standby doubles the backup bytes. |
| One timeout of 4 s; a closed connection still evicts at once. | A pause of 3 s must evict nobody. Gateways get 2 s, as nothing hedges their Kafka sources. |
| Standby quotas are equal unless a worker would exceed 80% load. | Quotas proportional to spare CPU move standbys on noise, and each move discards backups. |

A backfill is not hedged, so it now waits 4 s for a silent worker. A worker whose steps always exceed 4 s is evicted repeatedly, and keeps computing meanwhile.

## What was wrong at first

- The third-rack worker hedged after 110 ms of the standby's silence. A hedging standby's collection pause thus started a second, far costlier hedge. It now waits 400 ms.
- Standbys were frozen until a long window's *end*, and rebalanced in the half second before its *result*. After a rack's return, that replaced
  standbys that held backups, and cancelled running hedges. Two of three losses at a long window's end took 1.3 to 1.7 s in each of two runs
  (`rack-loss --losses 6 --rate 2000000 --meters 3000000`, 8 vCPUs), and all others at most 0.86 s. The freeze now covers the result, and a hedge outlasts its worker's role.

## Results

One run each, with all nodes on one VM of 8 vCPUs, `--rate 2000000 --meters 3000000` and a long window of 40 s.

| scenario | delays (ms) |
| --- | --- |
| `rack-loss --losses 6`, before the longer freeze and before a due window's replay had the weight of live work | 861, 642, 1,254, 780, 1,639, 605 |
| the same losses with both | 814, 649, 1,018, 761, 887, 644 |
| `stragglers`, 18 pauses, no eviction | 577 to 889 |
| six racks: a primary freezes, and its standby 5 s later, 0.5 s before the long window's end; two queries, values not checked | 866 and 916 |

In the last run, `job status` expected 700 to 800 ms. Partitions lacked a standby for about 5 s after each freeze; the time until new standbys
held backups was not measured.

## One adaptive rule came back

With the plain timeout alone, a job whose workers all have 10 s steps nearly stopped, because each step ended in an eviction. Deleting the test of that case had hidden it,
and an independent review found it. After two steps of over 2 s within 15 s, a node again asks for twice its step as its timeout.

| exact windows of 300 after 300 simulated seconds | 312b88b | plain timeout | with the rule |
| --- | --- | --- | --- |
| one worker | 298 | 2 | 298 |
| three, in phase | 298 | 0 | 298 |
| three, staggered | 291 | 57 | 286 |
