# The messages of a failing expression exhausted a gateway's heap

**Found by:** the independent tester of the ingest fixes.

**How it showed:** a 66 MB request, on all of whose 3.3 million rows a long expression divided by zero, ended an 800 MB gateway with `OutOfMemoryError`.

**Cause:** each rejected row got its own message, which quotes the expression, and no memory was reserved for it.

**Fix:** consecutive failures with one cause share a message. Each new message is reserved like computed text, so a request with too many gets 429 or 413.

**Test:** `FailingExpressionTest`.
