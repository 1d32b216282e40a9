# Failure detection

## Problem

A frozen rack must be replaced in well under a second, with constant traffic for each node. A short timeout evicts
healthy workers under load, and each eviction adds load.

## Decisions

**Requests and responses, not one-way heartbeats.** One-way heartbeats need half the messages, but the sender must know
its watchers, so a node whose fold is behind looks dead to a new watcher. They also miss a node that can send and not
receive, which is fatal in a merger. The cost is about 800 bytes of payload a second for each node, the same at 12 and
600 members.

**A hash ring with a bounded scan.** Watchers are the next members in other racks, among the next 16. Without the bound,
a single gateway in a rack of its own would watch the whole fleet.

**Two racks, or one report that nobody refutes.** Two reporters alone let an isolated rack evict healthy nodes. Requiring
two racks alone never evicts anyone when two of three racks die. So a single report stands if no watcher has heard from
the node within 250 ms after seeing it.

**One tick a second in the control topic.** A worker that answers but cannot read the log has to be evicted, and a broker
failover must evict nobody. Comparing fold offsets does both, since during a failover nobody advances. But an idle topic
advances nobody either. The alternative, every node probing a broker each second, grows with the fleet. The tick also
paces rebalancing.

**Each node states its own timeout.** It knows its stalls; its watchers could only guess. One long stall raises nothing,
because a process that was suspended once is no more likely to stall again, and the next real failure should be found in
500 ms. A second long stall within 15 s does raise it, so a worker with 10 s steps stays a member after its third step.

## Measured

Simulated time from the failure to the last eviction in the log, with 0.1 to 2 ms a hop, in steps of 10 ms:

| members | racks | racks lost | silent | killed | seeds |
| --- | --- | --- | --- | --- | --- |
| 2 | 2 | 1 | 690 to 780 ms | 260 to 280 ms | 20 |
| 4 | 2 | 1 | 440 to 530 ms | 10 ms | 20 |
| 3 | 3 | 1 | 430 to 520 ms | 10 ms | 20 |
| 12 | 3 | 1 | 440 to 520 ms | 10 ms | 20 |
| 30 | 3 | 2 | 670 to 770 ms | 260 to 280 ms | 20 |
| 100 | 5 | 1 | 450 to 480 ms | 10 ms | 5 |
| 600 | 30 | 1 | 460 ms | 10 ms | 1 |

A member that was cut off from the log was evicted after 5.1 to 6.2 s (30 seeds). `FailureDetectionTest` holds these
scenarios to fixed limits.

## What was wrong at first

- With two racks of two, the third watcher is in the victim's own rack. The rule counted that rack among the two that
  must report, so a frozen rack always took the slow path. Only other racks count now.
- A response from another incarnation was taken as proof that the member was gone. But a paused predecessor answers
  its queued requests when it resumes, and so got its healthy replacement evicted. Such responses are ignored.
- An evicted node may join without reaching a watcher if it has seen no tick for 3 s, in case all members are dead.
  A paused predecessor has seen no tick either, and could have taken its ID back. It now yields while the other is a member.
- With 200 worker processes on one overloaded machine, workers were evicted 41 times while the count of false suspicions
  stayed 0. It counted only rejoins within 2 s, and probably each rejoin took longer, so no timeout was raised either.
  The count now includes every rejoin, and a node that is evicted without a long stall doubles its own timeout. This was
  tested in the simulation only.

## A takeover that caused the next failover

In `trade` with 50M meters (three workers on two slow cores), restoring one partition of a million keys took 0.58 s,
so the survivor was evicted in the middle of its takeover. It rejoined 31 ms later, but had dropped all its state. The
long window came after 39 s, against 8 s with no backups at all. The adaptive timeout could not help: it learns from a
long step only after that step.

| option | decision |
| --- | --- |
| The standby announces a longer timeout before it restores | No: the first restore starts before the next heartbeat. |
| Watchers allow 1.5 s more for 3 s after any worker's failure, to targets that answered in the last 250 ms | Built. The condition keeps the rest of a silent rack, and two silent racks, as quick as before. |
| An evicted worker keeps computing until the new primary is ready | Built too. Its partials are exact and mergers drop duplicates, so a false suspicion costs CPU and no delay. |

## Cold workers

With 20 JVMs on 6 or 7 slow vCPUs, a worker's first assignment blocked its event loop for over 2 s. The timeout of 1 s after a start had
expired by then, and learning from stalls comes one stall too late. A longer fixed timeout would delay the first real failure on fast machines.
The time that the process took to start measures the same thing, class loading on this machine under this load, so a worker
announces twice that, at most 8 s, until 15 s after its first assignment.

| rule | evictions at the start and the first job | in a cold return with 10 minutes of backlog |
| --- | --- | --- |
| before, 100 workers | 22 | 51 |
| the start-up time, 100 workers | 3 | 7 |
| twice that, 100 workers | 0 | 7 |
| twice that, 600 workers, three runs (before: 60 to 130) | 0, 6 and 2 | 66, 33 and 20 |

The second row also has the optimizing compiler back, and the runs differ in placement. Watchers now log why they report a node. That showed the rest
to be workers that had not yet answered at all, so that they could not state their timeout: their first TLS handshakes took 2 to 7 s.
A member that joined less than 15 s ago therefore has 8 s for its first response. Older members keep 2 s, because dead workers are
evicted one watch after another.
With that, a start of 600 workers and a backfill at 8M readings/s had no eviction, and neither had 600 one-core machines. The cold return
with a backlog was not repeated.

## One slow machine raised every timeout

At the peak of a surge, three of 600 workers were silent for 0.5 s during a close, and were evicted. Each rejoin doubled every node's timeout,
to 4 s, so a real rack loss 8 s later took 5.0 s. The rule came from small clusters on one machine, where one false suspicion does
predict the next. In a fleet it mostly identifies one machine, whose workers raise their own timeouts anyway. The fleet's timeout now doubles once for every
`1 + members / 50` quick rejoins. `FailureDetectionTest` repeats the case with 200 members; the fleet's run was not repeated.
