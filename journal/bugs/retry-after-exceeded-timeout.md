# A producer timed out while it obeyed Retry-After

**Found by** a model that tested ingest. With `producer_timeout: 500ms` and 8 s of 429s, 820 of 1,854 records were `late`.

**Cause.** A refusal restarts the timeout, but asks for a wait of 1 s. A gateway also needs up to 1 s to notice a slow upload or commit.

**Fix.** An HTTP producer's timeout is at least 2 s. A longer renewal after a 429 would have missed the slow requests.
Refusing shorter values would have left stored jobs exposed, and Kafka sources use them safely.

**Cost.** With a shorter setting, a dead producer holds windows for 2 s.

**Tests.** `ProducerProgressTest`.
