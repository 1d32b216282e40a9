# A late backlog was rejected more slowly than new records arose

**Found by:** the independent tester of overload, who reduced [a known collapse](../pipeline-rooflines.md#method) to a script.

**How it showed:** after a 20 s pause of the generator at 2M readings/s on four cores, about 1.1M records/s were rejected. The lag grew, and nothing was acknowledged again.

**Cause:** the answer had one JSON object for each late record, and parsing those took most of the producer's CPU.

**Fix:** with `Prefer: rejection-ranges`, consecutive records with one message share an entry. The Java client always sends it, and expands the ranges. Other clients get the same answers as before.
`generate` now says that its readings are rejected, instead of "check --url".

In one run of the same script on four cores that other work shared, 34.8M records were rejected, and the generator caught up 13 s after it had resumed. In one run on a cold cluster, with 600,000 readings/s on two cores and the pause right after the first batches, it caught up after 70 s.

**Test:** `ProducerRequestsIT.answersConsecutiveRejectionsAsRangesOnRequest`, `BatchRequestTest`. They check the form of the answer, not a rate.
