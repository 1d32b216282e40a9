# The later of two fields that differ in letter case filled the column

Found by the independent tester of the Kafka connectors.

## How it showed

With the fields `mwh` and `MWh`, `SUM(mwh)` summed the second.

## Cause

Both were bound, and a later value replaces an earlier one. Protobuf fields, shared aliases and map keys had the same fault.

## Fix

`RecordTarget.selectFieldNames` prefers the column's own spelling, and otherwise refuses the schema. Two such map keys reject the record, as in JSON.

## Test

`AvroMessageTest.prefersTheExactSpellingAndRejectsAnAmbiguousOne`.

## Rejected options and cost

Always refusing would have left no way to read such a topic.
