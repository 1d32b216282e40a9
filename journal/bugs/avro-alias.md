# Adding a renamed Avro field's new name emptied the old column

Found by the independent tester of the Kafka connectors.

## How it showed

After an update added `energy`, whose alias is `wh`, `SUM(wh)` became NULL.

## Cause

A field was bound to the first matching column alone.

## Fix

`AvroReader.compileField` reads the field once for each declared name.

## Test

`AvroMessageTest.fillsTheColumnsOfANameAndOfItsAlias`.
