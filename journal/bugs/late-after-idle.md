# An idle producer's reordered batch was late

**Found by:** the independent tester of the clients.

**How it showed:** After 12 s without input, sequence 2 was committed just before sequence 1, all of whose records were then late.

**Cause:** A gap was skipped at the producer's timeout, which ran from the last advance of its watermark, and so had expired before the gap existed.

**Fix:** Opening a gap restarts the timeout. It does so once for each value of the watermark, because a stuck producer whose requests are often reordered would otherwise never time out.
A timed-out producer is also renewed by its next stored record, so that an unchanged `Producer-Watermark` holds again. The proposed fix, to renew only timed-out producers, would have left a gap after 9 s of idleness with 1 s.

**Test:** `ProducerHoldTest`.

**Cost:** a sequence that never comes can hold windows for up to one more `producer_timeout`.
