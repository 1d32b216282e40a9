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

## A retry read the aborted result twice

The test later failed once in CI, and took 158 s of its 180 s in a rerun. The first transaction failed after 37 s. Kafka then had no position, so the next session searched the topic,
and read the aborted messages twice over the slow link before it wrote them again. A second failure would also have passed the sink to a gateway that started at 30 s again.
The [reservation](../sink-progress-in-the-log.md#kafka-also-stores-a-reservation) now stores a position before the first message, so a retry reads nothing, and the assignment to the next gateway carries the timeout.

## Rejected options and cost

A long timeout from the start would let the last transaction of a dead gateway block `read_committed` consumers for that long.
