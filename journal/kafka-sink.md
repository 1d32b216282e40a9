# The Kafka result sink

## Problem

A plain consumer of a user's topic must never see an older version after a newer one. The results topic does not have that
property: it holds the candidates of zombies, which only the fold drops. And a gateway that was paused while it wrote can
resume after another has taken over.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Roots write to the user's topic | It would receive the candidates that the fold drops. |
| One gateway writes, chosen by membership | A paused owner's write can arrive after its successor's. |
| Transactions alone | Kafka's default isolation level reads aborted messages, so a fenced writer must not have written anything newer than its successor will. |
| Fence, then a read barrier, then subscribe | Chosen. |

After `initTransactions` the brokers refuse earlier writers. The barrier after it makes the new writer's fold at least as
new as anything they wrote, committed or not. Membership then only avoids duplicate work.

The stream position commits with the messages, as the metadata of a consumer group's offset. There is one group for each
query, because that metadata is limited to 4 kB by default. If the position is lost, current versions are repeated.

A feeder result with 6,000 groups is 430 kB, near Kafka's default limit of 1 MB. Larger results are divided by group.
`part` and `part_count` are in the JSON and not in headers, since a consumer that ignores headers would take a part for the
whole.

## Evidence

`ServingFaultsIT` reads the topic with kcat while each gateway is paused in turn and both are killed, and through an
unavailable version that becomes exact. It does not force a pause in the middle of a transaction, so that case rests on
Kafka's fencing.

## Transaction size

A backfill of 558 results took 12.8 s with the sink and 4.7 s without. A poll returns at most 256 KiB of one query, about
four feeder results, and each round of polls was one transaction with a synced offset commit for each query. A session now
collects polls for up to 10 ms or 8 MiB, and commits each query's last position. In one run the backfill then took 6.2 s
with the sink and 6.5 s without.
