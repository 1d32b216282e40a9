# Stalls that only a large fleet has

## Problem

With 600 workers, two of six losses of a rack with every role took 4.6 and 5.2 s, and [nobody had traced them](fleet.md#with-the-new-log-and-hedging).
The runs below used the machines of `docs/sizing.md`, a surge and a loss every minute, and temporary trace statements: each step of a close, each new
connection, each slow call, frame or event-loop step, and the CPU of every thread twice a second. Each figure is from one run. Several changes went into
each run, so the tables attribute by the traces, not by separate timings.

The guesses beforehand were hedged fetches of the control topic, elections on starved cores, slow disks, and the ledger's snapshots. None of them stalled anything.

## The control snapshot

The first stall, of 7.2 s, came **without any fault**. Every 2,048 records a node appended a snapshot of 263 KB to the control topic, which 604 nodes read.

1. A reply above 128 KB takes the bulk channel, on which no voter had a connection to any reader.
2. The source was slow, so each reader asked the other two voters as well: 1,800 TLS handshakes at once.
3. The voters' threads stood still for up to 6 s. They are also three stores of the same log partitions, so all ingest stalled.

A rack loss adds about 200 records, so it is the likeliest moment for the 2,048th. That fits the earlier run's idle gateways and saturated voters, but that run has no trace to prove it.

| option | verdict |
| --- | --- |
| Keep bulk connections open | Not built. 1,800 idle connections, and still 160 MB for each snapshot. |
| Snapshots in a topic of their own | Not built. It needs a migration, and a second cursor. |
| **zlib, fragments of 8 KiB, and replies of at most 64 KiB once a topic has 32 readers** | 30 KB for 600 workers. Restarting workers still used the bulk channel, probably because the count of waiting readers is low in a burst; it is now a decaying maximum. |
| **An interval of 8 records for each worker** | A snapshot's share of a node's traffic no longer grows with the fleet. |

Two other fan-outs were bounded on reading the code. A client without a recent status asked every broker, which would be 14,000 handshakes after 1.8 s
without a leader; it now adds one broker to each poll. And each trim was 120 Raft entries, one for each log partition, each answered with all metadata.

## A slow gateway

A hypervisor took up to 56% of one gateway's CPU. For 13 minutes most windows then closed after 5.5 s, and the worst after 20.8 s.

| cause | change |
| --- | --- |
| A close waited 5 s for that gateway's attempts, although their hedges had been committed elsewhere. | An attempt whose batch has an answer holds no close. |
| Its latency rose slowly to 3 s. The hedge delay is twice the mean latency, so its producers never hedged. | A gateway whose answers were all slow for 0.7 s comes last for 15 s. |
| During an election all gateways are suspects, so requests also went to the dead one, and waited 365 ms there. | Such a request is hedged as soon as another gateway answers. |

Choosing the gateway by its latest latency was rejected: after an election, a third of the producers would move to the dead gateway, of which they know nothing.
An age limit on a gateway's appends in flight was not built, because it helps only producers that hedge, and those now leave.
On the same machines, the next run's closes took at most 1.03 s through five losses; that gateway's steal time was then at most 18%.

## Repeated frames

In a backfill on 4 machines, one gateway acknowledged nothing for 40 s while its machine was 75% idle. The slow gateway above had shown the same lines for minutes.
After 500 ms without a reply, a client sent its frames again. TCP had lost nothing, so the copies queued behind the originals. The replies to the originals
counted as no progress, so the copies timed out too, for ever. Such replies now count, and the timeout doubles up to 2 s.
`FrameSenderTest` repeats it: after a stall of 1.5 s, the old sender kept 15% of the connection's throughput.

## The backup cap

Two losses at a 5-minute window's end took 3.2 and 6.5 s, because one or two of the 20 partitions had no backup of that window. A worker's share of the cap was 3.5 KB/s
in a surge. A backup is sent whole and paid for afterwards, so one checkpoint or part of a dictionary blocked the last pane's only backup.
A share is now at least 32 KB/s. A separate budget for window backups would be more precise, and was not built.

The controller also overrates a small worker's replay: it assumed 4M rows/s, and 1.5M rows took 3 to 6 s. That has not caused a miss, and was left.

## Probes and needless hedges

Near a close, a worker exchanged about 400 probe messages, and a merger answered 1,250 a second while it merged. Probes late by 110 ms caused hedges, and those more load.

| needless hedges in one close, without a fault | standbys | partials |
| --- | --- | --- |
| before | 24 to 44 | 78 to 246 |
| half the probe rate from 200 workers on, and slow probes of a standby's merger | 0 to 9 | 0 to 104 |

This saved almost no CPU: 36.3 cores of workers afterwards. The fall to 24 to 27 came with [sockets on the event loop](transport.md).

At 1,000 workers the traces showed a cascade. Mergers were the first workers on the ring, and alternates are ring neighbors, so mergers were each other's alternates. One
hedge gave a busy merger 128 more partials and 30 handshakes for its acknowledgements, which made it look silent too. Mergers are now spread over the ring and the racks,
keep-alives are answered, and a large fleet's mergers get twice as long. Before that, one machine held three mergers, which were the last at most closes.

## The return of all workers

Each row is one run with over 10 minutes of backlog.

| workers | first live window on time after | all exact after | what it showed |
| --- | --- | --- | --- |
| resumed after SIGSTOP | 45 s | 68 s | Hedges and their probes opened about 25,000 connections in 30 s, and mergers timed out their own handshakes. |
| restarted; no hedging while two thirds of the partitions are starting | 65 s; placed after 33 s | 99 s | Replay saturated machines whose last workers were still starting. |
| restarted; replay waits up to 20 s for the live windows | 65 s; placed after 29 s | 111 s | The late windows took 11, 5 and 4 s instead of 32, 14 and 5 s. One machine lost about a tenth of its CPU to its host, and needed 58 s to start its 20 workers. |

A resumed fleet's partitions still count as ready, so it was not recognized until [a later fix](bugs/recovery-stalls.md). The second run's schedule ended its load 5 s before
the checker's last window, so that one window was reported as wrong. The third run's only violations were the delays of the six windows that ended before its last worker joined.
In both restarts each machine also polled `cluster status`, which starts a JVM.

## The simulation of 5,000 workers

At 1,200 workers, a third of the time was each node's placement: every merger scanned all workers, every rack summed all quotas, and every worker had an array over all racks.
Those are now sorted sets, sums over the loaded workers, and maps. Each node still applies each join, so the whole is quadratic: 5,000 workers take 8.4 minutes and 10 GB.
The test also found one traffic that grew: a close record had an offset for each log partition. The block store's offsets are all equal, and are now written once. With Kafka it still grows.

## The final runs

`docs/sizing.md` has the figures. The 600-worker and 1,000-worker runs had no trace statements. Each was the only run of its commit.

| | before | after |
| --- | --- | --- |
| six losses of a rack with every role | 1.54 to 5.25 s | 1.15 to 2.28 s |
| six losses of a rack of workers | 1.03 to 2.07 s | 0.96 to 1.04 s |
| p99 without a fault | 1.53 s | 1.02 s |
| slowest exact result | 25 s | 6.2 s |
| cores | 42 | 30.5 after 2 minutes, then 24 to 26 |
| 1,000 workers, before and after mergers were spread: p99, and the loss | 1.31 and 2.90 s | 1.16 and 2.23 s |

The transport, log and takeover changes of the same day are in the second column too.

Both remaining misses are a loss of the Raft leader 0.3 s before a job's first 5-minute end. The elections took about 0.35 s.
At 600 workers the lost partitions had caught up 0.3 s after the window's end, and most of the delay came after the close. The root merger was put into that rack on purpose: it is the
first worker on the ring, which an earlier trace confirmed. Standbys started 31 needless hedges there, and about 230 at 1,000 workers, on machines with almost no idle time.
Code that had never run is a likely part, but no later loss had the same phase or was aimed at the root. The next step is a traced run of exactly that loss, and a limit on hedges while a standby's own machine is saturated.

The test certificate did not name ten of the 40 machines of the last run, so their metrics could not be read: the other 750 workers took 35 cores.
An earlier scaling run, before the fix of [repeated frames](#repeated-frames), gave 0.77 of linear against its only valid small cluster.

## Not done

- **Tails from every broker.** A worker between closes now has one source and polls the status every 1.5 s, and all 12 brokers take under 3 cores. The voters remain [the first limit](../docs/sizing.md#600-workers).
- **Reads without a Raft entry.** A gateway has at most one barrier in flight for each topic, so their rate follows neither the workers nor the API's clients.
- **One reader for each byte.** Five cost a worker 260 KB/s, under 5% of its CPU. They do make a replay five times as large.
