# A Kafka broker that is slow but in sync

## Problem

With a stock Kafka as the log, the fault test had 29 late results, up to 19.9 s, under 20% packet loss or a link of 20 Mbit/s at one broker. Such a broker
keeps its session and stays in sync, so every append waits for it. An acknowledgement needs about four appends in sequence, and took 2 to 5 s. A producer with a bounded
number of requests in flight then falls behind, and holds its windows open. The delay grows for as long as the fault lasts.

## Options

`verification/run faults --faults '(packet-loss|slow-link):(broker|controller)' --max-fault-duration 50s --seed 81153 --kafka`, for 7 to 9 minutes on an 8-core VM, one run each.

| option | worst delay | violations |
| --- | --- | --- |
| Request timeouts of 3 s instead of 1 and 2 s | 33.6 s or more | 51 |
| Request timeouts of 8 s | 18.2 s or more | 83 |
| **Remove the slow broker's replicas** | 5.7 s | 0 |

The first guess was that timeouts and their retries multiplied the load. They are not the cause. Not built:

- Moving only the leaders. Appends would still wait for the slow follower.
- Several appends in flight. Kafka's own replication has one fetch in flight, and its retransmissions delay them all.
- Publishing `unavailable` for a window that cannot close. That meets the letter of the promise, and gives nobody a result.
- A replication throttle, which does not apply to a replica that is in sync.

## Design

Each gateway probes every broker with ApiVersions, once a second, and every 20 ms while its appends take over 300 ms. A broker is slow if its delays beyond its own
shortest round trip add up to 1 s in 6 s, without the longest one. So distance, one pause and a crash cause no reassignment.

A replica is removed only if the other two are healthy, in sync and in two racks, so every record keeps two synced copies. The price is that Kafka deletes the third,
and copies the whole retained log when it returns. A link that is slow only under load looks healthy once it is idle, so each quick relapse doubles the wait, up to 160 s.
Gateways keep no state that matters: any of them adds a replica to a partition that has two.

The fault test used to wait until all replicas were in sync. It now also waits until each partition has three.

## A corrupt leader

Followers stop fetching a partition whose leader sends a corrupt batch. If an append has waited 2.5 s while all three replicas are healthy and in sync, the gateway makes the next one
the leader. That deletes nothing, so a wrong guess costs one election, at most every 30 s. It must precede `replica.lag.time.max.ms`, after which only the corrupt leader is eligible.
That interval was first shared by all partitions. `CorruptLogIT` then failed once: a second partition stalled 7 s after the first, and never resumed.

## Check

The failing command, with its seed, had no violation in three runs on three commits; its slowest result under packet loss or a slow link at a broker took 2.9, 3.3 and 3.7 s.
The other 30 faults had none in two runs. `CorruptLogIT` reproduces the corrupt leader.
