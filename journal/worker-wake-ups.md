# What a lightly loaded worker costs

## Problem

600 workers took 58 cores for a load that six carry on one. On a VM, a wake-up of a small worker's event loop or transport thread costs about
0.3 ms, so its CPU follows messages and timers, not bytes. The root also received every partition's status, 1.4 MB/s.

## Changes

15 workers with `-Xmx72m` and TLS on one VM of 8 vCPUs, 4 gateways, 3,300 readings/s for each worker, and five workers for each log partition.
Each figure is the mean of the workers over 30 s. The changes within a row were not timed apart.

| build | CPU, ms a second | wake-ups a second: event loop, transport |
| --- | --- | --- |
| before | 117, 119 | 144, 188 |
| stores batch pushes for 250 ms and offers for 500 ms until 300 ms before a pane's end; heartbeats every 400 ms; keepalives every 2 s; less work in each cycle | 72, 66 | 92, 100 |
| an idle wait of 100 ms between closes, on a later build | 58 | 58, 100 |

That is 35 cores for 600 workers, so **30 cores for all nodes is missed**. A cursor above 6 MB/s is never batched, because it would have
too much to catch up on after its store's failure.

Statuses are now summed at each merger, and details are fetched from the leaf mergers on request. Fetching everything on request would cost
nothing while idle, but one open dashboard would bring the old traffic back.

## Traffic of the busiest worker

`FleetTrafficTest`, in bytes a second:

| workers | control topic | heartbeats | input | merges | statuses | backups |
| --- | --- | --- | --- | --- | --- | --- |
| 80 | 101 | 4,353 | 343 | 228 | 6,322 | 77 |
| 400 | 141 | 4,167 | 389 | 229 | 7,251 | 80 |

With `-Dfleet.workers=5000` it did not finish in 20 minutes. Each of 4,096 readiness records made every worker scan all partitions.
Workers now apply a burst of records together.

## Not tried

- One log partition for each worker: a fifth of the bytes, but as many messages, and blocks of 20 rows.
- Socket I/O on the event loop's thread, which would save one of the two wake-ups of each message.
- Fewer hedged fetches of the control topic, which are an estimated 13 messages a second.
