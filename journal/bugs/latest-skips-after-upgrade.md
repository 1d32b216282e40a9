# `start: latest` skipped messages across an upgrade

**Found by** a developer, by reading the code. An earlier release confirmed a job while its Kafka was down. After the upgrade, 0 of 10 later messages counted.

**Cause.** That release stored the submission's time, to start at that Kafka timestamp. [The fix that delays the answer instead](latest-skips-after-slow-start.md) removed the field and its assertion.

**Fix.** `KafkaStart` reads the field again, and a job that has it starts at that timestamp. New jobs do not get it.

**Test.** `SourceTopicTest.findsStartOffsetsAfterADeletionAndBeyondAnOpenTransaction` decodes the stored form. On real processes, exactly the 10 messages count.

**Cost.** None. As before the upgrade, such a job's start depends on the messages' timestamps.
