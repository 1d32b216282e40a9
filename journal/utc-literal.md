# A UTC literal inside a pattern was ignored

Found by the independent tester of SQL and formats.

## How it showed

With `time_zone: Europe/Berlin`, `HHmmss['Z']` and `HH:mm:ss 'UTC' yyyy` were two hours off.

## Cause

Only a literal at the very end was recognized.

## Fix

Any quoted name of UTC counts, if the text has it.

## Test

`MisreadInputTest.readsAUtcLiteralAnywhereInAPattern`.
