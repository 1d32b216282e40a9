# An abandoned attempt brings back a deleted producer (open)

**Found by:** a review of the limits that the documents stated.

**How it shows:** in a simulation, a paused gateway resumed an attempt whose batch had been answered elsewhere, after the producer's `DELETE`. The producer was registered again, and so holds windows for one `producer_timeout`.

**Cause:** any commit or renewal registers its producer.

**Failed attempt:** the ledger remembered a deletion for 10 minutes, during which a repeated batch did not register the ID. The independent tester showed that a producer that restarts with a repeated batch
then held nothing, and its next batch was late. The two requests are identical, and a delay is better than a loss, so the change was undone.

**Test:** `ProducerHoldTest` has both cases. The first is expected to fail.

A slow gateway also delays closes for a producer that does not hedge (`KnownIngestBugsTest`). Only that gateway has the records, so a close in time would make them late.
