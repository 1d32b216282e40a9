# A sink continued after a second restore

**Found by** a model that tested the operator's tools.

**Symptom.** An earlier backup was restored, the topic was deleted as the error advises, and the sink wrote a few windows. Then a later backup was restored. The sink continued, and the topic kept final results of the discarded history.

**Cause.** A restore was detected only by a position in Kafka above the log's reservation. The later backup's reservation was higher, but belonged to the deleted topic.

**Fix.** The log records a topic's ID before Kafka gets a position in it. So a consumer group's position in a topic with an unknown ID stops the sink.
The first version knew only the last ID of each name, and a model that tested it found a false stop when `job update` moved a sink to a second Kafka and back. When the ID changes, both now get a progress record of their own, in the existing format.

**Limits.** Once Kafka has expired that group, the topic looks like a mirror; that was not run. A sink that an earlier release has moved to another Kafka stops if it returns to its former topic of the same name, as a tester confirmed.
That stop is new. Its log and Kafka are those of the second restore, so excusing it would be a guess. `continuesInATopicThatAnEarlierReleaseHasLeft` is expected to fail.

**Tests.** `SinkFeedTest.stopsAtAPositionInATopicThatTheLogHasNotRecorded` failed before; `continuesInATopicToWhichItReturns`, `continuesInAMirrorOfTheTopicAfterASessionWithoutATransaction`.
