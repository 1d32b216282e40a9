# Running 600 workers

The machines are described in `docs/sizing.md`. Every figure here is from one run unless it says otherwise.

## What was expected, and what happened

The design expected the append rate, shared log partitions, the burst at each close and the control topic to fail first.
None of them stopped the first run: 600 workers with TLS gave exact results 1.1 to 1.4 s after the window's end at 1M
readings/s. What failed was the JVM at this size, and everything that a takeover does for the first time.

## Memory

An idle worker with `-Xmx112m` had 205 MB resident before it had a job, and up to 263 MB with one. Native memory
tracking showed 49 MB of heap, 42 MB of metaspace, 22 MB of code, and a peak of 33 MB in the optimizing compiler (C2).
Twenty JVMs needed over a minute to start on 8 vCPUs, C2 was their busiest thread, and they evicted each other about
110 times meanwhile. Racks restarted with different options, one minute later:

| options | median peak | cores per rack | evictions |
| --- | --- | --- | --- |
| G1 and C2 | 217 MB | 7.0 | 8 |
| serial, C2 | 201 MB | 5.0 | 2 |
| serial, C2 without tiering | 184 MB | 7.2 | 3 |
| G1, C1 only | 170 MB | 3.3 | 0 |
| serial, C1 only | 158 MB | 2.0 | 0 |

C1 alone looked like the answer, and was wrong. It has no AES or GHASH intrinsics, so a worker decrypted about 30 MB/s,
a third of its CPU at the peak. Compiler directives now give C2 to the cryptography, the blocks and the operators only.

With a fixed heap of 96 MB, the median was then 211 MB, but mergers and standbys peaked at 279 MB, about 25 MB above their
steady size. The live heap after a full collection was 26 to 30 MB, and that collection took 80 to 210 ms. So the heap
became 72 MB, and one compilation may use 12 MB. The peak over 15 minutes with five rack losses was then 240 MB.

A later change to the launcher limited the young generation to 128 MB, for the heap that it had chosen itself. With
`-Xmx72m` that left almost no old generation: a worker ran up to 63 full collections in three minutes, and windows took up to
3.9 s without any fault. The first suspect, a shorter Kafka metadata age, was 4% of a worker's CPU. The small profile
now sets the young generation last.

## The takeover

A rack of workers froze 1 s before the end of a 1-minute window, at 8M readings/s.

| step | worst delay |
| --- | --- |
| C1 only, 60 log partitions | 6.4 s, 8.5 s |
| directives, 120 log partitions, one TLS context, handshakes on their own thread | 6.2 s; 1.4 s at the end of a 10 s window |
| fetch speed estimated from the fetch size, 512 KB fetches, repairs after the catch-up | 2.7 s, 2.0 s, 2.2 s |
| 16 producers on machines of their own, 5-minute windows | see the results |

The changes of one row were not measured apart.

- **Each new Kafka client loaded the key store**, and a takeover creates up to two. They now share one `SSLContext`.
- **Handshakes ran on the heartbeat thread.** Two healthy workers were evicted just after the first rack loss, and a new
  merger gets 25 handshakes at once. The connection is a guess that was not confirmed.
- **The backup controller assumed that a standby fetches 400 MB/s** until a replay had measured it, which never happens
  before the first failure. It therefore left the long window to replay. A small worker read 9 MB in about 0.45 s.
  The prior is now one fetch in 10 ms: the same for a large heap, and 52 MB/s for a small one.
- **A false eviction doubles every node's timeout for 15 s or more.** In the 2.7 s run, detection took 1.0 s instead of 0.5 s.

Timestamps from all workers gave this for that run, in seconds after the window's end:

| event | median | last |
| --- | --- | --- |
| standby starts | 0.2 | 0.4 |
| seal arrives | 0.84 | 1.64 |
| partials are sent | 1.03 | 1.94 |
| leaf merger is done | 1.36 | 1.84 |

Twenty workers seal at once on 8 vCPUs, which is the 0.2 s between the seal and the partials.

What remains is ingest. A producer's watermark passes a window's end only in a request that is sent after the last
earlier one was answered, so a window closes two acknowledgement times after its end. That is 0.52 s at 2M readings/s,
where the watermark delay hides it, and 0.7 to 1.4 s at 8M/s. Brokers were half idle then, with 3,700 disk flushes a
second each. No single thread of a broker or a gateway was saturated.

## False evictions

None fell in the rise or the peak of 14 surges. They do occur at other times:

| when | evictions |
| --- | --- |
| a job was submitted within a minute of the start of all 600 JVMs | about 130 in 5 s; about 60 in another run |
| an unpaced backlog, 50 s later | 2 |
| a rack's 20 JVMs had just restarted | 3 in four restarts; 6 at once on one machine in another run |

The connection between cold code and these evictions is plain from their timing, but the stall itself was not profiled.

## A rack with a broker and a gateway

Both losses took Kafka's active controller too. The window closed after 6.6 and 7.4 s, and its result followed within
1.1 s, so the time goes to ingest. The new controller was active after 1.1 s, and then needs a 2 s session to fence the broker.
In the second run the next two windows took 9.9 and 5.5 s. The generator moved all producers of the lost gateway
to the same next one, and the three gateways then acknowledged only about 8.5M readings/s, which hardly drained the backlog.
Producers now spread over the remaining gateways.

That change, two more gateways and a Kafka metadata age of 500 ms were expected to reach 6 s. Three more losses took 10.5,
13.1 and 6.1 s, so it got worse. The likely cause is hedging: while every gateway stalls, the generator sent each open
request to one more gateway every second, so six gateways got more copies than four. It now waits 7 s before a third copy,
which has not been measured under a rack loss.

## Baselines

Waiting for 5-minute window ends would have taken 30 minutes, so `none` and `full` ran with 1-minute windows. That favors
`none`, whose replay grows with the window: it took 2.5 to 3.6 s, and repairing a 5-minute window took 6.6 to 8.6 s.
`full` was as fast as `adaptive` and exact at once. One rack's counters over one minute each:

| mode | backup bytes a reading | event-loop time in backups, 20 workers |
| --- | --- | --- |
| `full` every 3 s | 7.6 | 3.6 s |
| `adaptive` | 0.19 | 2.1 s |

## The long replay

All workers were frozen, 632 s of input entered the log at up to five times its rate, and the workers were resumed.

| heap | what happened |
| --- | --- |
| 72 MB | 75 workers were down after 27 s, and 395 after 80 s |
| 200 MB, all restarted, with 16 minutes of backlog | 405 were down after 8 minutes; full collections freed nothing at 189 MB |

No window became usable: 282 violations, of which none was a wrong value. The exits were silent, because the option that
hid the compiler directives' start-up line also hid the JVM's out-of-memory message. That option is gone.

No heap dump was taken. The likely cause is in `OperatorMerger`: it holds a full merge state for every window that some
input has delivered and another has not. Nothing limits that number, inputs replay at different speeds, and a partition that
moves starts again from the oldest window. Some workers that had started only one partition died too. A dead
merger's role moves at once and its inputs send everything again, which would explain the cascade. Kept partials add up
to 64 MiB, whatever the heap. A fix would let replay run only a few windows ahead of the oldest unfinished one, and
derive both limits from the heap.

The guess before the run was that replay would delay live results at the brokers and mergers, so replay now pauses around
each close. The run failed before it could show whether that helps.

That limit on replay was not what got built. [Flow control](merge-flow-control.md) did, in six steps, together with changes to
[placement](placement.md#when-all-workers-return). Three of the faults appeared at 600 workers and not at 100.

One step was the launcher: with more than three JVMs for each core it turned off the optimizing compiler, which 20 workers on 8 vCPUs had just
escaped and 20 on 6 had not. A replay then saturated every core, and the smaller code cache caused full collections of 350 ms. A cluster with TLS
now keeps that compiler.

## The second set of runs

These used 7 vCPUs for a rack and 6 for a broker, to fit the budget, and the faster broker failover. The earlier figures are in brackets.

| measure | result |
| --- | --- |
| normal p99 | 1.18 s (1.26 s) |
| close at the peak, without a fault | mostly 0.56 to 0.9 s after the window's end (0.7 to 1.4 s) |
| a rack of workers | 5.03, 1.38 and 2.17 s (1.65, 1.48 and 2.11 s) |
| a rack with a broker and a gateway | 5.3, 3.1 and 5.3 s (6.1 to 13.1 s) |

The 5.03 s is explained in [failure detection](failure-detection.md#one-slow-machine-raised-every-timeout). The loss 0.3 s before the end missed 2 s both times,
so the earlier explanation, a late close, was at most a part: this time the close came at 0.8 s and the result at 2.17 s. The time between the
detection at 0.2 s and that result was not broken down. The two losses of 5.3 s closed after 4.1 and 4.2 s.

The script removed the cluster of the replay run 10 s after its last window, while the checker was still reading all results a last time. The checker
found an empty cluster and reported 800 violations, the first of them 10 s after the removal. Wait for its report instead of a time.

**One worker on each of 600 one-core machines** showed nothing new: a worker took 0.1 cores and 193 MB, and nobody was suspected falsely.
The first window, 10 s after a start at full load, took 2.3 s; it is inside the 60 s of warm-up. The machines' budget
left no room for a surge, or for repeating `none` and `full`.

## Throughput

Each machine ran a broker, a gateway, two workers and two producers, with 1M meters for each machine, in an unpaced backfill.

The first attempt collapsed to 40,000 readings/s for each of 32 machines. The cold cluster took over 1 s to answer, so
each producer hedged its 3 MB requests to one gateway after another, and brokers dropped out of sync. The runs below
send to the local gateway only. A producer that hedges needs a budget for it; the generator has none.

| log partitions for each machine | 4 machines | 32 machines | of linear |
| --- | --- | --- | --- |
| 1 | 8.2M/s | 36.8M/s | 0.56 |
| 3 | 11.2M/s | 67.4M/s | 0.75 |
| 4 | 10.6M/s | 72.3M/s | 0.85 |

The runs followed each other on the same JVMs, so the later ones were also warmer. With 4 machines a quarter of the
traffic stays on loopback and avoids the tunnels.

## Power loss

Three machines, each a rack with a broker, a gateway and two workers, at 200,000 readings/s. A power loss discards what
was not synced. The first run reported 303 violations, all of one kind: the checker's subscribers had no idle timeout,
and waited forever on connections that the dead gateway had never closed. SIGKILL closes them, so no local test had
shown it. The Java client has that timeout.

That run also lost the first machine 0.7 s before a window's end and restarted it 4 s later. The window took 6.5 s, and
two later ones 4.2 and 4.4 s while the machine rejoined. The cause of those two was not found.

## With the new log and hedging

One run at b92d5f8, with 12 silent losses at the peak; [sizing](../docs/sizing.md#results) has the figures. Against 312b88b, cores fell from 74 to 42, and the
p99 without a fault from 2.3 to 1.5 s. **The worst loss did not improve**: 5.2 s against 5.3.

- Four losses of a rack with every role took 1.5 to 2.4 s. The last two took 4.6 and 5.2 s, of which the close took 4.1 and 3.7 s.
- The election is not the cause. In the first, a new leader was elected 0.3 s after the freeze, and the worst window was the one 10 s later. The second lost no leader.
- In the second, the sampled gateways and producers were over 90% idle for one sample of 2 s, and the two surviving voters' machines then fell to 13% idle.
  So ingest seems to have stalled and then caught up. The cause was not traced.
- The voters each hold a store as well, and serve the control topic to all 604 nodes. Their machines were much busier than another broker's.

## What limits 10,000 workers

In a simulation of 5,000 workers, the busiest worker's traffic is within 1.35 times that at 80 workers on every channel. Its brokers are a model,
and nothing larger than 1,000 workers ran on real processes. The last two columns are arithmetic.

| limit | at 600 | at 10,000 | what it would take |
| --- | --- | --- | --- |
| partitions of a job | 600 | refused above 4,096 | several jobs, or a higher limit |
| readers of the control topic and of each job's closes, which only the three voters serve | 604 | over 10,000 | tails from every broker, or a relay in each rack |
| blocks a second, at five workers to a log partition and 160 requests a second | 19,200 | 320,000 | a preferred gateway for each log partition |
| rows in a block, for a request of 12,500 | 104 | 6 | producers that sort by partition, or larger requests |
| partials at a close | 600 over 24 mergers | 10,000 over 400, and one more level | nothing |
| placement, which every node recomputes for each eviction | O(partitions) | 17 times as long, on the event loop | incremental load tables |

The voters are likely to fail first, because their traffic grows with the fleet. During the loss at 1,000 workers, the store
and network threads of both remaining voters were each up to about 80% busy.

## After the redesign of backups and takeovers

The question: do 600 workers with 96 MB of heap still ride through a rack's loss, and within 1.5 s? Self-contained backups, early closes, hedged takeovers and checkpoints all came after the last such run,
and each adds messages or memory for each partition. One machine cannot answer it: the workers alone need 150 GB, and their closes 200 cores for a moment.
The cluster is the one of the earlier runs, so that the figures compare.

dc78902d ran for 15 minutes with five losses, and then 9f0999b9 on the same machines for 9.5 minutes, with the first three. That is one run each, not three alternating ones.
The hosts were busy: steal time was 13% on the median worker machine in both runs, and 57% and 44% on the worst. A close waits for the slowest machine.

| | e8ccda5, on other hosts | 9f0999b9 | dc78902d |
| --- | --- | --- | --- |
| median delay without a fault, in the first 9.5 minutes, s | 0.81 | 1.05 | 1.32 |
| p99 without a fault, s | 1.02 | 1.49 | 2.59 |
| a rack with all roles, s | 2.28, 1.17, 1.15, 1.61, 1.52, 1.19 | 2.40, 1.87 | 2.48, 2.75, 4.40 |
| a rack of workers, s | 0.96 to 1.04 | 1.80 | 1.85, 2.68 |
| workers' cores after 130 s (2M readings/s), 450 s and 750 s (4M/s) | 26.7 | 26.0, 23.2 | 26.1, 29.9, 35.1 |
| backups' CPU in the first 450 s, s | | 969 | 742 |
| partials that a worker receives, KB/s | | 8 | 20 |
| control records that a worker reads after 130 s, 450 s and 750 s, KB/s | | 0.1, 0.1 | 0.1, 8.5, 15 |
| violations | 0 | 0 | 10 late results |

Every value was right, no worker was evicted falsely in the samples, and none ran out of memory. **The target is missed, and the new code was the slower one.** The first guess was the hosts alone;
the run of the old release refuted it. Two costs are new:

- [Checkpoints that the job did not need](bugs/needless-checkpoints.md), from the first surge on. That is fixed; see below.
- 2.5 times the bytes of partials, also before any fault. The [early merge](early-merge.md#evidence-and-limits) sends them three times by design, and gains nothing when one of 600 partitions is late. Its share of the delay was not measured.

A profile of six workers was flat: no method had over 1% of the samples, and the early close had 3%. About 30 needless hedges started at each close.
In the loss of 4.4 s, standbys on two machines needed 1.2 to 2.1 s to catch up, of which reading took at most 0.6 s.

### With the fix

The next question is whether those records were checkpoints, and whether the final code is as fast as 9f0999b9 without them. It needs the same cluster and the same five losses.

4fb98140 ran once, on other hosts, with a steal time of 9% on the median worker machine and 38% on the worst. The job's status listed no checkpoint at the end.

| | dc78902d | 4fb98140 |
| --- | --- | --- |
| control records that a worker reads after 130 s, 450 s and 750 s, KB/s | 0.1, 8.5, 15 | 0.1, 0.1, 0.1 |
| workers' cores at those times | 26.1, 29.9, 35.1 | 24.4, 21.0, 22.4 |
| median delay without a fault, in the first 9.5 minutes, s | 1.32 | 1.07 |
| p99 without a fault, s | 2.59 | 2.10 |
| a rack with all roles, s | 2.48, 2.75, 4.40 | 3.58, 1.41, 3.41 |
| a rack of workers, s | 1.85, 2.68 | 1.54, 1.84 |
| violations | 10 late results | 2 late results |

The control traffic is gone, and the CPU time and the median are those of 9f0999b9. **The worst loss is not: 3.6 s, against 2.4 s in that release's three losses, and a target of 1.5 s.** With one run each on shared hosts, a regression is neither shown nor excluded.

- The loss of 3.6 s included the Raft leader, and the window closed only after 2.3 s. That was not traced.
- In the loss of 3.4 s, the close took 0.9 s. Two standbys on one machine needed 2.0 and 2.5 s to catch up, of which reading took 0.2 s.

So the gains of the redesign on one machine do not show here, where the slowest of 30 shared machines decides every close.
