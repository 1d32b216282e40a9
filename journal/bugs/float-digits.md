# A binary float lost digits that its column holds

Found by the independent tester of the Kafka connectors and by the independent tester of SQL and formats.

## How it showed

The float 1234567.25 became 1234567.20 in a `DECIMAL(10,2)`.

## Cause

`ValueParser.appendFloat` always took the shortest decimal that identifies the float.

## Fix

It takes the exact value where the scale holds it. Arrow, Avro and Protobuf share this code.

## Test

`AvroMessageTest.readsTheValuesThatAvroWrites` and `ProtobufMessageTest.readsTheValuesThatProtobufWrites`, seeded comparisons with the reference writers.
