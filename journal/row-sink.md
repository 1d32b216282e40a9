# A sink that writes rows

## Problem

`results.kafka.format: rows` must send a null value for each row that a later version lacks. So it needs the keys of the version that it *wrote* last.
The sink skips versions, moves between gateways, and its aborted transactions are visible to `read_uncommitted`. Scripts also need a topic for each query.

## Where the earlier keys come from

Only the last option was built.

| option | why not |
| --- | --- |
| The session keeps the keys in memory | A failover loses them, and with long lateness they are unbounded. |
| A new session reads the topic back | A day of 4,000 feeders is 35M messages, and with lateness every failover needs it. |
| **The result index retains superseded versions** | Chosen. Their fragments are in the log already, and mostly precede no unexpired result. |

A barrier record already carries the time up to which the sink has every version. It releases the predecessors of the windows whose current version is earlier.
A barrier of an earlier plan releases nothing, since it may not know a new topic. The flag that turns this on is part of the barrier's retention, so the index stays a function of the log.

A session compares a version with the one that it wrote itself. For any other window it uses each predecessor up to Kafka's reserved position, so after a failover a deletion may repeat.
Both versions are read in key order, one row at a time. Deletions precede the rows, so a wrong order could only repeat work, and never delete a current row.

## A topic for each query

One sink for each topic would have been less code. It needs 8 MB and a producer for each, another transactional ID in users' ACLs, and an error and a gateway assignment for each.
Instead one producer writes all topics in one transaction, and stores a position with each topic. A session starts at the lowest, and skips what a topic has.
So a new topic gets all retained results, and the others no repeat. The topics must be in one Kafka cluster.

## Limits

Both were [removed later](sink-topic-content.md).

- If Kafka loses a committed transaction, the sink writes those versions again, but their predecessors may be released.
  The same holds for a topic that an update removes and a later one adds again. A row that such a version lacks then stays.
- A query that moves to a topic which the job already writes gets only its new versions there.
