# Two tests on an embedded Kafka failed now and then

Found by a full test run on a busy machine.

## How it showed

Kafka could not bind its port, and `createTopics` reported 0 for a topic that it had created.

## Cause

The port was an ephemeral one, which another socket had taken. By the code, the count was lost when an attempt failed after the creation and was retried.

## Fix

The ports are below the ephemeral range, and the count spans all attempts.

## Test

`SourceSessionTest` and `KafkaLogTest`, with unchanged assertions. Neither failure can be forced.
