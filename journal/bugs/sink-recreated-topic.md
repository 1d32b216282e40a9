# A recreated sink topic lacked the retained results

**Found by** a model that tested the Kafka connectors.

**Symptom.** A topic that was recreated while the sink was idle got 10 of 30 windows, without `sink_error`.

**Cause.** The producer followed the name, and the stored position had no topic ID.

**Fix.** The position has the ID, and each transaction compares the IDs before it commits. An idle sink notices within 20 s. See [the design](../sink-topic-content.md).

**Test.** `SinkTopicTest.commitsNothingToATopicThatWasRecreatedDuringTheSession`.

**Cost.** One metadata request for each transaction.
