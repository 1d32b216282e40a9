# Producer IDs that differed only outside ASCII were one producer

**Found by:** the independent tester of the clients.

**How it showed:** Two producers with Japanese IDs shared a watermark, and their equal batches were counted once.

**Cause:** The HTTP server decodes each header byte above 127 as U+FFFD.

**Fix:** Such an ID gets 400, and the Java client throws before it sends one.

**Test:** `ProducerRequestsIT.refusesProducerIdThatIsNotAscii`, `BatchRequestTest`.

**Cost:** a single producer with such an ID used to work, and must be renamed.
