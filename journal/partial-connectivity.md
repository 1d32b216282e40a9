# Links that fail while every node looks healthy

## Problem

Failure detection tests a node's link to three watchers, and its reads of the control topic. Kafka tests a broker's heartbeats.
Five faults pass both tests and still hold up every window.

## Two workers cannot reach each other

| option | verdict |
| --- | --- |
| The sender reports the merger as failed | Not built. Its watchers refute the report, and either end may be at fault. |
| Move the merger | Not built. It needs a table of broken links in the control fold, and with two workers there is nowhere to go. |
| Remember a working detour for each peer | Not built. After a brief stall the detour would stay in use, and its node would be one more that delays results when it fails. |
| **Two of three retries go through a third member, and the answer returns the same way** | Chosen. It has no state, and cannot evict anybody. |

Each window waits for the first retry, 1 s, for as long as the link is broken. Gateways relay too, for a cluster of two workers.
The relay was at first any member. With 600 workers, the retries to one slow merger then opened about 900 TLS connections to it,
and results stopped for 80 s. It is now one of that merger's three watchers.
Backups and scale hints are not relayed: without them a takeover is slower, and nothing waits before that.

## A worker cannot read its input

A close in the control topic proves that every log partition holds the seal. A worker that has folded the close, lacks the seal
and receives no record is therefore cut off, and not just idle. It then stops advancing the control offset in its heartbeats.
The watchers' existing rule evicts it after 5 s, which outlasts a broker failover. No new record or timeout was needed.

A successor is exempt, since no window waits for it. Otherwise the worker would be evicted again after each rejoin; now it rejoins
once, and the moves back to it stay pending. A worker that is merely slow keeps receiving records, and is never counted.

We expected that an outage of the whole log could never evict a stalled worker. It can, if the stall began first and a control
record followed. The cost is one needless takeover.

### In the simulation

One seed in 25 now breaks one link of either kind for 30 s, and requires a usable result within 15 s of each close. With both
mechanisms disabled, 20 of the first 2,500 seeds fail; with them none does. In the same seeds without log or network faults,
no worker considered itself stalled for 4 s.

## The root cannot append results

The root cannot tell its own broken link from an outage of the results partition.

| option | verdict |
| --- | --- |
| Stop advancing the heartbeat's offset, as for the input | Not built. An outage of that one partition would evict one root after another. |
| The same, once a watcher's probe append has succeeded | Not built. It costs 6 s and a takeover, and still evicts every root if only gateways reach the broker. |
| **A watcher appends the record, and its response counts as the acknowledgement** | Chosen (`ResultAppender`). The results fold already ignores duplicates, and nobody can be evicted. |

After 1 s without a successful append, the root sends its oldest pending record to a random watcher, once a second. The first
watcher that responds then gets up to eight records at a time, without a wait. One direct append stays in flight, and its success ends the relaying.

An outage for everyone must not multiply the log's load. These are the duplicate records after a simulated outage of 60 s:

| version | duplicates |
| --- | --- |
| eight direct appends in flight during the stall | 21 |
| one direct append | 8 |
| and after the stall, no direct copy of a record that a relay has in flight | 5 |

With the new fault kind, 7 of the first 1,000 seeds missed the 15 s before the change. With the change, none of 5,000 fails.
The relay has run only in the simulation. Progress records for the control topic are not relayed: a worker without a link to
that topic's leader cannot read it either, and is evicted.

## A broker's link is saturated

`slow-link:broker` limits one broker to 20 Mbit/s. As a leader it needs 13 at the normal rate, and four times the rows in a surge. An 8 s
fault that met a surge delayed results for all 8 s, so we ran it for longer:
`faults --faults slow-link:broker --seed 7 --duration 7m --max-fault-duration 80s`. The link's queue held 90 to 480 kB, or 40 to 190 ms. That is far
below Kafka's 2 s session timeout, so the broker stayed a leader, and producers fell ever further behind.

Brokers now probe the controllers every 100 ms. A broker is congested if for 1.5 s no round trip to any peer came within 20 ms of that
peer's minimum. The active controller fences it, provided that it is the only one, and that every partition keeps a majority in sync without it.
Fencing is the only action that both moves leaderships and shrinks the in-sync set without a reassignment.

| ten faults of 22 to 80 s | slowest result of each, in s | violations of the 15 s |
| --- | --- | --- |
| before | 33.6, 5.1, 1.8, 8.1, 0.8, 14.6, 22.7, 9.3, 8.6, 6.1 | 125 |
| with fencing | 2.7, 9.6, 0.9, 4.4, 1.0, 4.1, 3.5, 1.2, 9.6, 0.7 | 0 |

The faults do not meet the surges at the same times in both runs. In the first 9.6 s case the congested broker was also the active controller,
and it took its partitions back 4 s after its fencing, because it was back in sync before its own next check. Congestion now restarts that
wait too. After that change, the slowest result of the run in [wall-clock-steps](wall-clock-steps.md) during such a fault took 3.3 s.

A link that drops packets without queueing them shows no delay, and is left to Kafka's timeouts. On a busy machine, appends stalled for up to 13.8 s
at 20% loss. At 35% they stalled for 10.4 s, and the rule of the next section once fenced a healthy broker, which cost 1.5 s.

## Two racks cannot reach each other

The [release check](release-check.md) cut the link between racks A and C, which both still reached B, and one window had no result for 16.4 s.
We suspected the broker that took back its leaderships during the fault. It only restored the normal state, which is the real problem:
A and C both lead partitions, so neither rack's nodes reach all leaders, and Kafka sees no fault as long as both reach the active controller.

The fault test now has this fault, as `broken-link:rack`. It reproduced the stall at once, and showed that it lasts as long as the fault.

| option | verdict |
| --- | --- |
| Treat one end as a lost rack | Not built. It gives up a third of the workers and a replica, although all are alive. |
| Reassign the partitions with B as the preferred leader | Not built. The original order would have to be stored and restored. |
| **Fence both ends once, which leaves B as the leader of everything** | Chosen (`BrokenLinkDetector`, `LinkFencer`). Both are in sync again within a second, through B. Appends fail meanwhile. |

Each congestion probe now says for how long its sender has heard from each controller. A broker has a broken link if a controller has been silent
for 0.8 s while another broker kept hearing it. A death does not qualify, because nobody then hears that controller.

That is not enough if A is the active controller. C then gets no metadata, and Kafka's clients ask a broker that they are connected to
(`NetworkClient.leastLoadedNode`), so those in rack C could keep stale leaders. An active controller with a broken link therefore resigns.
We took this from Kafka's source, and did not measure the resignation by itself.

A relay for partials was any watcher of the merger, and some of those are in the sender's own rack. It is now one in a third rack.
At first that rule also applied to the root's results, and 3 of 40,000 simulation seeds failed: only a gateway in the root's own rack could still append.

`faults --faults broken-link --seed 5`, on 6 shared cores:

| version | slowest usable 2-second window of each fault, in s |
| --- | --- |
| before; faults of 6 to 40 s | 9.0, 10.0, 6.3, 9.6, 17.3, 16.9, 10.2, 14.1, 17.7 |
| fencing and the relay's rack | 2.8; the nine later faults prove nothing, because B still led everything |
| and the resignation; faults of 4 to 30 s, 22 s apart, with 3 gateways | 3.6, 2.5, 2.6, 2.6, 5.1, 2.7, 1.6, 3.2, 2.9, 2.7 |

In eight of the last ten faults the active controller was at one end. After the first two windows of a fault, results took at most 2.1 s.

A rack without a broker is not covered, since the brokers see nothing. Its workers are evicted as described above, and its gateway answers 503.
With five racks, four such faults of 8 to 70 s gave 8.0, 2.2, 5.8 and 1.5 s.

The next release check found the price: 18 s after a link had healed, both ends took back about 15 partitions each during one close, and that window
took 2.18 s. We attribute it to the file sync that each replica makes for each election, but did not trace it. A broker now takes back one partition a second, or more if that
would take over 30 s.
