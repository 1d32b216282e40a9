# A deleted topic filled the nodes' logs with one error

**Found by** an independent tester of earlier fixes.

**Symptom.** While a job's topic was missing from Kafka as the log, the nodes logged up to 2 MB of `Received unknown topic error` in 90 s, which would rotate other lines away.

**Cause.** Kafka's admin client logs that error at every retry of a leader lookup.

**Fix.** `RepeatedMessageFilter` passes each message of that logger once a minute. The logger stays on, because its message names the topic.

**Test.** `LoggingConfiguratorTest.logsEachUnknownTopicOnceAMinute` failed before.

**Limit.** The retries are unchanged, and a custom `logback.configurationFile` has no such filter.
