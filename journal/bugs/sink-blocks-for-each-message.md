# In an outage, a sink blocked 20 s for each message

**Found by** the tester of the sink's standby gateway. After a link broke, `sink_error` took 40 s, and once 100 s, so no standby took over in that time. No result was lost.

**Cause.** A producer that reaches no broker drops its metadata. Each `send` then waits for `max.block.ms` and returns a failed future, which the sink ignored until the transaction's last message.

**Fix.** A send that has already failed ends the session. The only other producer of a node, in `LogAppender`, has a `max.block.ms` of 0.

**Evidence.** On real processes, all of 8 sinks then reported a killed Kafka after 20 s.

**Test.** `SinkSendFailureTest` failed before.
