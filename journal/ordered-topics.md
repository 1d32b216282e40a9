# Large and long topics on a small Raft state

## Problem

One window's results can be hundreds of MB, and a topic retains GBs. Neither may delay a ledger commit. MicroRaft keeps its log and its snapshots in memory.
Clients must also follow a new leader within 300 ms, even if they cannot reach it.

## Storage

| option | verdict |
| --- | --- |
| All values in the Raft log | A commit waits behind every result, and 1,024 entries can be 1 GB. Not built. |
| A Raft group for each topic | Elections and heartbeats grow with the jobs, and the memory problem stays. Not built. |
| Segment files beside the Raft log | Needs its own recovery, truncation and holes after a snapshot. Not built. |
| Immutable blobs, named by their checksum | Chosen. Large values and full tails are the same kind of file, and repair is "copy what the state names". |

A full tail stays in the state, and so in snapshots, until two voters report its file synced. Otherwise a voter that installs a snapshot could drop the second copy.
An uploaded value that is never ordered must be deleted, but a timeout could race with a late append. So a blob's name has an epoch that advances in the log,
and the state machine refuses a reference to an epoch whose unused blobs may be gone.

Three voters and a client on one machine at load average 30, one run, with a 300-byte append every 5 ms on another topic:

| written and read back | time (s) | small appends: p50, p99, most (ms) |
| --- | --- | --- |
| nothing | | 5.5, 22, 38 |
| 300 values of 1 MiB, three times | 2.1, 1.4, 2.0 | 7 to 16, 45 to 63, 51 to 78 |
| 1,000 of 50 KB | 1.5 | 5, 48, 55 |
| 2,000 of 30 KB, inline | 1.2 | 9, 64, 73 |

Afterwards an idle voter took 4% of a core.

## Clients

Sending everything to all voters would triple the messages, and detecting a dead voter would need heartbeats to 1,000 nodes. So appends and long polls go to one voter, and to all after 50 ms.
Only voters serve reads, because MicroRaft allows two learners. With many readers a voter answers at most ten a millisecond for each topic, and they hedge later.

Simulated time from an append until it is acknowledged and read, the worst of each run (`OrderedLatencyTest`):

| fault | small records: median, most of 10 seeds (ms) | up to 100 KB |
| --- | --- | --- |
| leader killed | 57, 62 | 103, 183 |
| leader frozen | 173, 179 | 162, 174 |
| leader disk slow | 23, 27 | 24, 26 |
| leader disk full | 22, 28 | 23, 26 |
| leader packet loss | 172, 391 | 162, 276 |
| leader receives nothing | 473, 588 | 409, 501 |
| link broken | 65, 78 | 103, 104 |
| follower frozen | 63, 68 | 23, 104 |
| follower emptied | 62, 69 | 22, 103 |

## On real machines

Three VMs of two cores, each with a voter and a client that appends 300 bytes every 20 ms and 200 KB every 300 ms. One run, 15 to 20 s for each condition; the longest time until acknowledged and read.

| condition | small (ms) | large (ms) | elections |
| --- | --- | --- | --- |
| none | 60 | 89 | 0 |
| leader's disk at 20 operations a second | 65 | 84 | 0 |
| leader loses 20% of its packets: the other clients | 257 | 215 | 1 |
| the client on that machine | 690 | 488 | |
| 80 ms round trips | 291 | 385 | 0 |

Then all three lost power, and the leader restarted on an older copy of its directory. All 14,099 acknowledged records were read back at their offsets.

## In the main job

`rack-loss-all-roles --rate 2000000 --meters 2000000 --losses 6 --seed 7081` at load average 50 to 105, with temporary timers in the client. There was one election for each of the two leader losses, and no other.
After the warm-up, no request of a surviving node took more than 148 ms (frozen leader) or 120 ms (all other faults and returns). Nodes that had just started took up to 1.0 s.
An earlier run took 311 ms for a frozen leader, with one step of 96 ms on the new leader, presumably the first run of its duties. Followers now run those once without proposing.
