# A sink's progress is bounded in the results topic

**Problem.** Only the user's Kafka stored a sink's positions, one consumer group for each query. Three faults followed.

- After a restore, the sink [wrote `unavailable` after `exact`](bugs/sink-versions-after-restore.md), since a version is an offset, which a restore reuses.
- After Kafka had [expired the groups](bugs/sink-position-expiry.md), it wrote every retained result again.
- Each query's position took its own round trips, so [64 queries lagged by seconds](bugs/sink-with-many-queries.md).

## Design

All queries of a job share the offsets of its results topic, so one position is enough: (version, query index, window end).
Kafka commits it with the messages, in one group. Before each transaction, the gateway appends a `SinkProgress` record with two positions:
the *committed* one, and the one that it *reserves*. Both only grow, so a repeated record or one of a fenced session has no effect, and no append is conditional.

| At the start of a session, Kafka has | The sink |
| --- | --- |
| a position up to the reserved one | continues there. Every version up to it precedes the reservation in this log, so both have the same history. |
| a later position or reservation | stops. A reservation is missing from the log, which only a restore causes. It reserves nothing more for that topic name, so the stop lasts. |
| no position, and the same topic ID | reads the topic, and takes the later of that position and the job's last committed message. The two rules above then apply. |
| no position, and another topic ID | does the same without the committed position, so a recreated topic gets all retained results. |

The groups of earlier releases are still read, in the same request, and their versions are skipped. Any gateway can now expire results, where only the sink's could.

## Kafka also stores a reservation

The first version missed a restore if every transaction after the backup was aborted, although `read_uncommitted` consumers had seen those messages.
A backup can be taken at any moment before a version is published. So the evidence against it must reach Kafka after that version's publication and before its first message, and no reservation can be made in advance.
Each transaction now writes the batch that the previous one has reserved, and reserves the next; the group's metadata is `COMMITTED/RESERVED`.
A busy sink makes no further transaction. An idle one makes one without messages first, which costs two round trips to Kafka.

| option | why not |
| --- | --- |
| Look for aborted messages at each session's start | Compaction and retention delete them while the group remains, and a slow link would read an aborted result again before each retry. |
| A consumer's commit, concurrent with the transaction's first request | It costs no latency, but Kafka does not fence it, so a paused gateway could lower the reservation. |
| One reservation for each session | A session can outlast the stop of the brokers for a backup. |

## No timestamp limits the search

The first version searched the topic from a minute before the committed position's time, and missed messages whose timestamps were further behind.
Without a group, the sink now reads the whole topic. That is rare, since it skips the search when the topic cannot have a message of the job:
the log has no reservation, and either the job was submitted while this gateway ran (a restore ends every gateway), or an earlier release's groups still exist (they are older, so they expire first).
Offsets in the log would shorten the search, but a backup from before the first of them would still need the whole topic.

## Rejected options

| option | why not |
| --- | --- |
| A record with every query's position, and the last message's offset | It exceeds the 128 bytes that a full disk accepts. The sink could then not commit, results would not expire, and [the disk would stay full](bugs/sink-outage-fills-disk.md). |
| Numbered transactions with random IDs, or the brokers' `HistoryPosition` | The first needs a conditional append against fenced sessions, and the second ties the gateway to Raft's terms. The reservation needs neither. |
| A header with the transaction's number | `query_id` and the value already give the position. |
| Continuing after a restore | The topic has final results of a discarded history, so no continuation is right. |

## Evidence

`RestoredSinkTest`, and `KafkaSinkIT`'s tests of an expired position and of 64 queries at a round-trip time of 150 ms, were expected failures. `SinkFeedTest` kills the gateway inside a transaction, with and without the group.
`KafkaSinkIT.stopsAfterARestoreUntilAnUpdateNamesANewTopic` restores a real cluster.
Real clusters of 312b88b, 37541fa and 9f0999b9 were upgraded with four written and two unwritten results. After a further restart, each topic had all ten results once.

## Cost and limits

Each transaction waits for one small append, and an idle sink makes a second.

- Once Kafka has deleted both the group and the messages, [two cases cannot be decided](proof-sink-without-evidence.md).
