# A deletion withdrew the highest declared watermark

**Found by** a model that tested ingest. In a backfill, the producer with the later end finished first, and half of the windows never closed.

**Cause.** `ProducerTable` recomputed the maximum from the producers that it still listed.

**Fix.** It is a running maximum, which ledger version 7 stores in the snapshot. Each commit updates it, because one entry can both declare a watermark and delete its producer.

**Tests.** `ProducerProgressTest`.
