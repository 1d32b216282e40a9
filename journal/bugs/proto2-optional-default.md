# An unset proto2 `optional` field had its default

Found by the independent tester of the Kafka connectors.

## How it showed

With `[default = -1]`, unset fields were summed as -1. The manual says NULL.

## Cause

`ProtobufReader.addDefault` applied any declared default.

## Fix

Only a `required` field gets its declared default.

## Test

`ProtobufMessageTest.readsAFieldOrItsDefault`, whose case `meter.rating` had asserted the default against the manual.
