# A producer lost its hold during an upload

**Found by:** the independent tester of the clients.

**How it showed:** An upload of 1.2 MB took 16 s, and all its 50,000 records were late.

**Cause:** Only admitted requests renewed their producer, and admission follows the upload.

**Fix:** `HoldRenewer` renews the producer every 750 ms from the headers to the answer, and once if the upload breaks. A read that has blocked for 2 s renews nothing, so a frozen producer still times out.

**Test:** `ProducerRequestsIT.keepsHoldDuringSlowUpload`, `HoldRenewerTest`.
