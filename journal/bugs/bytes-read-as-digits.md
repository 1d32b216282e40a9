# A malformed Avro decimal was read as text

Found by the independent tester of the Kafka connectors.

## How it showed

0.53, whose byte is the digit 5, counted as 5.00.

## Cause

Avro's parser drops an invalid annotation, and plain bytes were parsed as text.

## Fix

An invalid decimal annotation rejects the message. In both formats, plain bytes fill only a `VARCHAR`.

## Test

`AvroMessageTest.rejectsBytesWithoutAValidDecimalAnnotation`.

## Rejected options and cost

Digits sent as `bytes` to a numeric column are now rejected. They were never documented.
