# An update changed the format of a sink topic

**Found by** a model that tested the Kafka connectors.

**Symptom.** The topic of a renamed query had the format `windows`, and got that query's last versions as rows.

**Cause.** The format was checked before the topics of removed queries were added, and only against the previous plan.

**Fix.** `SinkSection.retainTopics` checks the final topics. Kafka also stores the format, which covers a topic that returns later, and other spellings of the servers. See [the design](../sink-topic-content.md).

**Test.** `SinkUpdateTest.refusesAnotherFormatForTheTopicOfARunningOrRemovedQuery`, `KafkaSinkContentIT.refusesATopicThatItHasWrittenInAnotherFormat`.

**Cost.** Such an update needs `--discard`.
