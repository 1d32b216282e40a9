# Input that was misread with a warning or none

Found by reading the journal.

## How it showed

An Arrow timestamp without a zone was read as UTC, although the same time as text is rejected. An Avro field `energyWh` left the column `energy_wh` NULL. Both were reproduced in tests.

## Cause

The binary readers lacked two rules of the text readers.

## Fix

Arrow timestamps without a zone, and Avro's `local-timestamp-*` and `date`, need `source.time_zone`. A schema that has an aggregated column under a similar name is refused.

## Test

`MisreadInputTest.rejectsABinaryLocalTimeWithoutAZone` and `AvroMessageTest.rejectsASchemaThatSpellsAnAggregatedColumnDifferently`.

## Rejected options and cost

Senders of such times must act; the changelog has the step. Two cases stay open, as expected failures in `MisreadInputTest`. The serial 46393 is the same input as the documented millisecond 46393. A record with `enrgy_wh` is the same input as one with an undeclared key and an omitted NULL. Rejecting either needs a new job setting, or breaks documented input.
