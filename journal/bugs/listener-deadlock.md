# A rejection listener that called its producer hung it

**Found by** the independent tester of the clients. A listener that sent a corrected record blocked for good once the buffers were full, and one that called `flushRecords` always did.

**Cause.** The listener runs while its batch counts as in flight, and both calls wait for batches in flight.

**Fix.** From the listener, `sendRecord` sends a full batch beyond the in-flight limit. `flushRecords` and `close` throw, which fails the producer with that cause.

**Cost.** A listener that sends records can exceed `maxInFlightBatches`.

**Test.** `RejectionListenerTest`; both cases timed out without the fix.
