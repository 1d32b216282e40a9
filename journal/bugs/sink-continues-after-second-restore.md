# A sink continued after a second restore

**Found by** a model that tested the operator's tools.

**Symptom.** An earlier backup was restored, the topic was deleted as the error advises, and the sink wrote a few windows. Then a later backup was restored. The sink continued, and the topic kept final results of the discarded history.

**Cause.** A restore was detected only by a position in Kafka above the log's reservation. The later backup's reservation was higher, but belonged to the deleted topic.

**Fix.** The log records a topic's ID before Kafka gets a position in it. So a consumer group's position in a topic with another ID stops the sink. A session that finds its position in a mirror's messages now records the ID first.

**Limits.** Once Kafka has expired that group, the topic looks like a mirror. A former owner's delayed record of a deleted topic can stop the next session needlessly. Neither was reproduced.

**Tests.** `SinkFeedTest.stopsAtAPositionInATopicThatTheLogHasNotRecorded` failed before; `continuesInAMirrorOfTheTopicAfterASessionWithoutATransaction`.
