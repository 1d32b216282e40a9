# A sink topic that was created during an outage had too few replicas

**Found by** a model that read the sink.

**Symptom.** With one of three Kafka brokers down, the topic got two replicas.

**Cause.** The count of brokers left out the fenced ones.

**Fix.** It includes them. Kafka before 4.0 cannot list them.

**Test.** `SinkTopicTest.countsAStoppedBrokerForTheReplicasOfAMissingTopic`.

**Cost.** None.
