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

An independent tester of the fix showed that a search inside the literal took `'GMT +1'` and `'GMT/BST'` for UTC, and missed `'.000Z'`. The whole literal must now name UTC.
Another tester found compound names such as `'Z[UTC]'` and `'+0000 UTC'`, which now count too.

## Unquoted and optional literals

An independent tester of the clients found that an unquoted `+00`, as PostgreSQL writes it, was read as local time, and that `14:00 MESZ` was read as UTC under
`[' MESZ']['Z']`, because the text contains a Z. A literal is now any run of literal characters, and a text is in UTC if it no longer parses once the UTC literals are made unmatchable.
The same tester found that `yyyy-dd-MM HH:mm:ssXXX` lost against the ISO 8601 scanner for days up to 12; such a pattern now comes first. `MisreadInputTest` has the cases.
A pattern with a literal of 9,000 characters made ingest answer 500, so patterns now have at most 1,000 (`QueryTextTest.refusesAnOverlongTimestampPattern`).

## A regression of that fix

An independent tester of the fix found that `HH:mm:ss.999'Z'`, `'T'000000'Z'` and `HH:mm/'UTC'` were now read as local time, because the run of literal characters no longer
named only UTC. A quoted name now counts beside any literal text that is no offset or second zone. Under a year-day-month pattern, an ISO time that is invalid
in that order had been rejected, and is accepted again. `MisreadInputTest` has the cases.

The tester of that change found two more on real processes: `ss.999'+00:00'` was read as local time, and `'UTC' + 2` as UTC. A zero offset now counts after constant digits,
and a space may follow the plus sign of another offset. Three cases in `readsAUtcLiteralAnywhereInAPattern` failed before.

The next tester found that this made `'UTC' + 0` local time, and that `ss.999'+00'` still was. Both are UTC now, with cases in the same test.
`-00:00` directly after constant digits stays local, because it may be a separator and a time of day.
