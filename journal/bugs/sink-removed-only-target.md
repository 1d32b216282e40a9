# Removing the only Kafka target lost its final results

**Found by** a model that tested the clients.

**Symptom.** After an update removed the only `INSERT INTO` a Kafka table, the topic had 3 of 5 windows, none final.

**Cause.** The topics of removed queries were kept only if the new file had a sink on the same servers.

**Fix.** They are also kept without a sink. An update that both removes a query and leaves its Kafka is refused.

**Test.** `SinkUpdateTest.keepsTheSinkOfItsOnlyQueryUntilThatIsDiscarded`, `refusesToLeaveTheKafkaOfAQueryThatItRemoves`.

**Cost.** The sink runs until the query is discarded.
