# A raised watermark_delay timed out every producer without Producer-Watermark

**Found by** a model that tested ingest. After an update from 500 ms to 1 h, 430 of 3,000 records were `late`.

**Cause.** A derived watermark never decreases, so it stands still until the event time has gained the increase. Only a changed watermark restarted the timeout.
A producer that declared a watermark and then sent batches without the header had the same standstill.

**Fix.** A commit without the header is progress if it advances the run's event time, and so is an advance over a skipped sequence.
Subtracting the current delay on each read would not have been enough: the result would be behind closed windows, and hold nothing.

**Tests.** `ProducerProgressTest`.
