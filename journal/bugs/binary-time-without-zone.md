# Input that was misread with a warning or none

Found by reading the journal.

## How it showed

An Arrow timestamp without a zone was read as UTC, although the same time as text is rejected. An Avro field `energyWh` left the column `energy_wh` NULL. Both were reproduced in tests.

## Cause

The binary readers lacked two rules of the text readers.

## Fix

Arrow timestamps without a zone need `source.time_zone`. A schema that has an aggregated column under a similar name is refused.

## Test

`MisreadInputTest.rejectsABinaryLocalTimeWithoutAZone` and `AvroMessageTest.rejectsASchemaThatSpellsAnAggregatedColumnDifferently`.

## Rejected options and cost

The rule first covered Avro's local times too. An independent tester of the fix showed that a running Kafka job then rejects every message
after the upgrade, and cannot be given a zone. That was worse, so it was undone. A new job's plan now has `requiresTimeZone`, which a stored plan of an earlier
release lacks and an update does not add (`AvroMessageTest.guessesNoZoneForALocalTimestamp`, `UpdatePlannerTest.keepsTheTimeZoneRuleOfAnEarlierReleasesKafkaSource`). The same tester found that the rule for
similar names rejected messages after an update had replaced the column; it now skips such columns.

Senders of such times must act; the changelog has the step. Two cases stay open, as expected failures in `MisreadInputTest`. The serial 46393 is the same input as the documented millisecond 46393. A record with `anergy_wh` is the same input as one with an undeclared key and an omitted NULL. Rejecting either needs a new job setting, or breaks documented input.

The rule for similar names first matched shared words, as for JSON. It rejected a schema with `voltage_class` and no `voltage`, so it now ignores only underscores and case.

A JSON key with one omitted, added or exchanged letter, such as `enrgy_wh`, is now rejected if the column's first word has five letters or more
(`MisreadInputTest.rejectsAKeyWithATypoInItsFirstLetters`). Shorter words differ like that on purpose, as `kw` and `kwh` do. So do words with a replaced
letter, such as `weight` and `height`, and a Kafka source would lose those valid messages.
