# A result that took over 30 s never reached the sink

Found by the independent tester of the Kafka connectors.

## How it showed

On a link of 160 kB/s, Kafka aborted the same transaction without end.

## Cause

The transaction timeout was fixed.

## Fix

After a write that failed late, the next session has four times the timeouts, up to 15 minutes. They are reset if a session cannot start, as when the brokers refuse the timeout. The properties file may raise it too.

## Test

`KafkaSinkIT.commitsAResultThatTakesLongerThanTheFirstTransactionTimeout`.

## Rejected options and cost

A long timeout from the start would let the last transaction of a dead gateway block `read_committed` consumers for that long.
