# An ISO time outside the years 1 to 9999 was valid in text, but not in Arrow

**Found by** an independent tester of earlier fixes. `9999-12-31T23:59:59-05:00` was accepted in CSV, but rejected in an Arrow file, or with the offset written as `-0500`.

**Cause.** `IsoTimestampScanner`, the fast path, checked the year before it applied the offset, and allowed the year 0.

**Fix.** It applies `TimestampParser.isInRange`, as the other paths do.

**Rejected.** A wider range for all would put five-digit years into results.

**Test.** Three cases of `ValueParserTest.namesCauseOfInvalidValue` failed before. On real processes, HTTP, a dry run and an Arrow load now give the same error.

**Cost.** A record with such a placeholder time is now `invalid`. The changelog has the upgrade step.
