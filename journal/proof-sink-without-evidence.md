# Proof: a sink cannot know what Kafka has deleted

Suppose that no gateway reaches a sink's Kafka until it has expired the sink's consumer group and transactional ID, and deleted its last messages. Each takes 7 days by default.
Kafka then has only the topic's offsets. They tell nothing: aborted messages, transaction markers and other writers advance them too.

## The last transaction

A gateway sends a transaction's commit, and crashes or loses its connection before the response. In run A the commit arrives. In run B it is lost, and Kafka aborts the transaction.
The log is equal in both runs, since no node has learnt the outcome. After the deletions, so is Kafka. The next session therefore acts alike in both.
If it skips the transaction, run B loses results. So it repeats it, and run A has those messages twice, with equal `query_id`, key and `version`.

## A restore

In run A, a sink writes results after a backup, and the cluster is restored from that backup. In run B, the cluster stays stopped from the backup on, and another producer writes as many messages.
The brokers' disks are equal, and after the deletions so is Kafka. The sink must continue in run B, so it continues in run A, whose consumers have results of the discarded history.

## Independent check by a model

Both hold, and `SinkFeed.findWrittenPosition` uses the group's position and the last message while either exists. The proof also assumes an expired transactional ID, and the row in the fault model does not.
So the row is slightly wider, for a Kafka that keeps that ID longer than the group and the messages.

The sink [now stops](bugs/sink-without-evidence.md) in both cases, so the fault model no longer excludes them.
