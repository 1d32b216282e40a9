# Removing the only Kafka target lost its final results

**Found by** a model that tested the clients.

**Symptom.** After an update removed the only `INSERT INTO` a Kafka table, the topic had 3 of 5 windows, none final.

**Cause.** The topics of removed queries were kept only if the new file had a sink on the same servers.

**Fix.** They are also kept without a sink. An update that both removes a query and leaves its Kafka is refused.

**Test.** `SinkUpdateTest.keepsTheSinkOfItsOnlyQueryUntilThatIsDiscarded`, `refusesToLeaveTheKafkaOfAQueryThatItRemoves`.

**Cost.** The sink runs until the query is discarded.

## Deleting that topic

The sink then created the topic again, or stopped for all topics if its ACL was revoked.

| option | verdict |
| --- | --- |
| Drop the topic in a later update | The planner cannot know what the sink has written. Its expected failure in `SinkUpdateTest` asked for this, and is replaced. |
| Never open a topic whose queries have finished | The log's position does not show whether a query that moved to it has caught up. |
| **Omit such a topic if Kafka reports it missing or unauthorized** | Chosen. |

`FinishedSinkTopics` finds the topics whose queries are removed, final and committed. They also delay no expiry. A running session fails once at the deletion, and the next omits the topic.
`KafkaSinkContentIT.continuesWithoutTheDeletedTopicOfARemovedQuery` saw the topic return before the fix. `CancelledSinkTest` has the revoked ACL.

A model that tested this fix saw the other topics pause for 20 to 80 s, because the running session blocked while it stored the deleted topic's position.
While a session has a finished topic, it now checks the topics' IDs first, which costs a round trip in each transaction. That script's steps then took 3 to 5 s (`CancelledSinkTest`).
