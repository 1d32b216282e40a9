# An abandoned attempt brought back a deleted producer

**Found by:** a review of the limits that the documents stated.

**How it showed:** In a simulation, a paused gateway resumed an attempt whose batch had been answered elsewhere, after the producer's `DELETE`. The producer held windows again.

**Cause:** Any commit or renewal registered its producer.

**Fix:** The ledger remembers a deletion for 10 minutes. During that time a renewal or a repeated batch does not register the ID, while a new request does.

**Test:** `ProducerHoldTest.keepsProducerDeletedWhenPausedGatewayResumesItsAbandonedAttempt`.

## Still open

- An abandoned heartbeat has no sequence, so it cannot be told from a new registration, and holds windows for one `producer_timeout`.
- A slow gateway delays closes for a producer that does not hedge (`KnownIngestBugsTest`). Only that gateway has the records, so a close in time would make them late.
