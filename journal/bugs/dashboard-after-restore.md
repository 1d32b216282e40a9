# The dashboard kept a window that had no result after a restore

**Found by** the independent tester of [the earlier fix](follower-after-restore.md), in Chromium. The backup preceded the query's first result. The open page kept the exact
version 3 with 200 rows, while the cluster had version 2 with 100.

**Cause.** Only a response with a result replaced what was shown. A 404 or a gap in a page removed nothing, and the stream's lower version was dropped.

**Fix.** A window that the responses omit is removed, and an event replaces what was shown before its stream's request. The counts of late records are also reloaded when the job's count returns to 0.

**Test.** `DashboardValuesIT.removesWindowsThatHaveNoResultAfterARestore` and `showsLowerVersionThatOvertakesTheResponsesAfterARestore`. In the tester's script, the page now equals a reloaded one.
