# A broker's return delays live appends

**Found by** the `two-racks` benchmark, whose brokers share a disk. Repair was the suspect. It is the smaller of two causes.

## Method

A preloaded library made three brokers share a disk of 100 MB/s, of which 2M readings/s took 84. One broker was killed, and restarted 12 s later. Each row is one run on 8 cores.
A starting store writes its last segment again, since that one's last sync may have failed. Deleting that segment first leaves only the repair.

| segment written again | build | median request, ms | worst result, s | late for |
| --- | --- | --- | --- | --- |
| none | before | 229 to 252 | 0.97 | |
| none | slower repair | 120 to 152 | 0.78 | |
| 16 MB | before | up to 1,297 | 4.4 | 10 s |
| 24 MB | slower repair | up to 2,013 | 5.5 | 20 s |
| 23 MB | also fewer hedges | up to 1,385 | 4.0 | 10 s |
| 9 MB | also fewer hedges | up to 344 | 1.0 | |

Two earlier runs did not record the segment's size: one without the slower repair took 0.98 s, and one with it 5.5 s. With 85 MB/s, results stayed 6 to 8 s late for 35 s. No value was wrong.
The second row's run also had three late results outside the 25 s that the table covers.

## Causes

1. **Repair fills the spare bandwidth** until syncs are slow, since its pause was only as long as its sync. Beside live appends, the pause after a sync of over 25 ms now grows with its square.
   That halves both the requests' latency and the rate of repair on such a disk. `RepairPaceTest` shows it.
2. **Hedges multiply a short stall.** Writing the segment stops the disk for up to 0.3 s, which exceeds the hedge delay. The hedges are stored too, so gateways stored 21 bytes a reading instead of 14.
   The backlog then grows until [the append limit](../append-backlog.md) makes duplicates wait for their originals, at about 1.5 s. The client now hedges less while gateways respond, which did not remove it.

## Hedges that wait for their first attempt

| option | verdict |
| --- | --- |
| An append limit that follows the log's latency | Not built. It could starve a log that is slow without being saturated. It also holds back first attempts, which then start together with their hedges. |
| A header that marks a hedge | Not built. Only the Java client would send it. |
| **Delay the batches of producers that usually send elsewhere** | Chosen (`HedgeDelay`). While an append has taken over 150 ms, such a batch waits for the batches in flight. Its first attempt has reached the same log before those. |

`SaturatedDiskTest` simulates three gateways on one disk that is 85% busy, and producers that hedge every request after 200 ms. Its batches are too small for the append limit, and the Java client hedges less, so real gains are smaller.

| case | before | after |
| --- | --- | --- |
| a stall of 300 ms: copies of each batch in the next 12 s | 1.91 | 1.01 |
| the same: slowest request | 4.8 s and growing | 0.36 s |
| a stall of 1 s: slowest request | 5.2 s and growing | 1.06 s |
| a gateway stops while every append takes 150 to 160 ms: slowest request | 0.42 s | 0.61 s |

The last row is the cost: the first hedges of a producer wait for one more append. The runs on real processes above were not repeated.
