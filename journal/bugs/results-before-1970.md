# `results` omitted windows that start before 1970

**Found by** independent testers of the clients and of the formats, with hopping windows and event times near 0.

**Cause.** `--from` defaulted to the epoch. **Fix.** The default precedes every window, and `--from` accepts negative milliseconds.

**Test.** `CommandLineIT.printsEveryGivenKeyAndWindowsBefore1970AndReportsWriteError`.
