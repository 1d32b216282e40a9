# Kafka records what a sink's topic holds

## Problem

A sink stored two positions for each topic *name*. Everything else was assumed: that the name still meant the same topic, that all its queries had always been written there in
one format, and that the log knew every row in it. Testers broke each assumption with plain updates, a resubmission or a restore.

## Decision

The offset that each transaction commits also has a `TopicContent`: the topic's ID, its format, a position for each query, the plan version, and the last window that may hold rows which the log does not know.
No record of the log changed, and no further ACL is needed.

| a session finds | it |
| --- | --- |
| another topic ID, at its start or before a commit | aborts, and writes all retained results |
| another format | stops with `sink_error` |
| a query with an earlier position, or none | writes that query from there |
| no `TopicContent`, a discarded query, a lost transaction, a query that returns, or two changes of the sink that it missed | reads a row topic once, and deletes each earlier row of the job's name that a written version lacks |
| a reservation beyond the log's | stops. A job that takes over a cancelled job's topic stores such a reservation for it, and so does a session that finds a restore by evidence that would expire. |
| no position, and deleted messages that could have been its own | stops, unless the log proves the last commit and no restore is possible |

## Options for rows that the log does not know

Only the last was built, so the others have no measurements.

| option | why not |
| --- | --- |
| Stop with `sink_error` | Cancelling and resubmitting a job is ordinary use. |
| Delete all of the predecessor's rows at once | It would delete history that the successor never computes. A `windows` topic keeps that. |
| Keep the topic's keys in memory | A day of 4,000 feeders is 35M keys. |
| Read the topic for each transaction | A backfill would read it hundreds of times. |
| **Index each window's offset ranges in one pass** | About 320 bytes for each window, from the gateway's pool. A version then reads only its window's ranges. Once the job is past the last such window, no session reads the topic again. |

A first draft counted only changes of the sink's settings. That missed a query which leaves a topic and returns while another query stays, since that topic sees each change alone.

## Options for a restore past a resubmission

A consumer group for each job *name* would need a new ACL, and would stop two clusters that use one name. The topic's last messages can be another writer's.
So the successor marks the cancelled job's own group, as it already fences its transactional ID. Like the fence, the mark is skipped if that ACL was revoked.

## Cost and limits

- A transaction with messages describes its topics by ID, concurrently with the commit of its offsets. The first version described them by name in every transaction.
  That is two round trips each, and the test of 64 queries within 2 s at a round-trip time of 150 ms failed.
- A position that advances without messages is committed at once. Otherwise the log gets ahead of Kafka, which looks like a lost transaction.
- On a loaded machine, in one run each, 00fc8218 wrote 100,000 rows in 5.1 s. A resubmission read those, deleted 50,000 and wrote 50,000 in 10.1 s.
- A row sink reads its whole topic once after the upgrade and in each case above, and writes nothing meanwhile.
- Beyond 32,768 rows in a replaced window, a row that stays is deleted and written again in one transaction.
- A predecessor's window with other bounds, or one that the successor finds empty, keeps its rows.
