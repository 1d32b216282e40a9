# `results --follow` left a window unavailable

**Found by** an independent tester of the clients: the workers were paused at a close, and `HAVING` then removed all groups.

**Cause.** A version without groups was printed only if it was a revision. **Fix.** It is also printed if an earlier version of its window was.

**Test.** `RowResultPrinterTest.printsVersionWithoutGroupsOnlyIfItReplacesPrintedOne`.
