# The sink repeated its results after Kafka had expired its position

Found by the independent tester of the Kafka connectors.

## How it showed

After a quiet period beyond `offsets.retention.minutes`, a restarted sink committed every retained result again.

## Cause

A position was stored only together with a result.

## Fix

The sink stores all positions again every 20 s.

## Test

`KafkaSinkIT.storesThePositionOfAQuietQueryAgain`.

## Rejected options and cost

It costs one small transaction for each sink in that time. A position still expires if no gateway reaches Kafka for the whole retention, which is 7 days by default.

Since [the log has the sink's progress](../sink-progress-in-the-log.md), that expiry repeats nothing.
