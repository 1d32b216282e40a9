# An added query listed late records in a window that it never had

**Found by** a model that tested ingest. Five late records of 00:37 in an hourly job appeared in the window from 00:00 to 00:01 of a query that was added later.

**Cause.** Late records are counted by pane, and the earlier panes were an hour long. The list did not start at the query's first window.

**Fix.** It starts there, and so does the newest late window in the status and the metrics.

**Tests.** `LateRecordPageTest`.
