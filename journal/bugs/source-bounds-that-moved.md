# A reset ignored `start`, and `end: latest` moved after the submission

**Found by** two models that tested ingest and the clients.

- The reset that `source_error` suggests for a topic that was created late counted 300 messages instead of 200. `SourceResetPlanner` did not read `start`. In a topic that the job has not read, it now takes the later of the two positions.
- While Kafka was unreachable, a job with `end: latest` got 201, and later counted 150 messages instead of 100. Only `start: latest` waited for the offsets. Now both do, and get 503 without them.

**Test.** `SourceSessionTest.resetsToNoMessageBeforeTheStartTimeOfAnUnreadTopic`, `KafkaMessagesIT`.
