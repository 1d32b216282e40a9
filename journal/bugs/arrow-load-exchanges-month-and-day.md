# An Arrow load exchanged the month and the day

**Found by** the independent tester of the clients and connectors. Under `yyyy-dd-MM'T'HH:mm:ssXXX`, typed timestamps of 2 January counted on 1 February.

**Cause.** `ingest` wrote them as ISO 8601, and an earlier fix lets such a pattern decide what that text means.

**Fix.** `TimestampFormatter` asks the parser, and writes the day first if the pattern matches.

**Test.** `PreparedInputTest.keepsArrowTimestampsUnderYearDayPattern`.
