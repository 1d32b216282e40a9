# An ISO time outside the years 1 to 9999 was valid in text, but not in Arrow

**Found by** an independent tester of earlier fixes. `9999-12-31T23:59:59-05:00` was accepted in CSV, but rejected in an Arrow file, or with the offset written as `-0500`.

**Cause.** `IsoTimestampScanner`, the fast path, takes every four-digit year. The other paths required the years 1 to 9999 after they had applied the offset.

**Failed attempt.** The first fix gave the scanner that range. Its tester found that records with a placeholder such as `0001-01-01T00:00:00+01:00` were now `invalid`,
even in a column that no query reads. Commit 37541fa counts them, as its documentation says.

**Fix.** All paths accept a time that has a four-digit year at some UTC offset. An epoch number still ends with the year 9999 in UTC.

**Test.** Five cases of `ValueParserTest.readsUnambiguousSpelling` failed before.

**Cost.** `MAX` of such a column can have a five-digit year, as in commit 37541fa.
