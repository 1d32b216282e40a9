# A differing repeat waited over 40 s for its answer

**Found by:** an independent tester of the ingest fixes.

**How it showed:** after a batch with 3M rejections, a repeat with another content type or job version took 42 to 73 s on a busy machine. An equal repeat took under 3 s.

**Cause:** the scan of the rejected list opened a cursor for each 1,000 rows, and each waited up to 20 ms for the next check of its condition.

**Fix:** a scan's pages have at least 512 KiB.

**Test:** `FirstAnswerTest.restoresAnswerWithManyRejectionsWithinOneSecond`.
