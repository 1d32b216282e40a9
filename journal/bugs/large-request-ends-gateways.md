# One request within the limits ended a gateway

Found by a model that tested limits.

**Symptom.** A CSV body with 3M records in as many windows, 3.9M late ones, or 8M invalid ones ended a gateway of 512 MiB with `OutOfMemoryError`. Its retry ended the next.

**Cause.** `MemoryBudget` clamped a reservation to a part of the share, and admitted the request whatever it needed. The estimate also omitted the blocks, and each invalid row became an object.

**Fix.** The parser reports its row count as it grows, and the blocks are counted before they are encoded. That need is reserved in full, also for bodies and for the rows of tables.
A request beyond 75% of the pool gets 413 with both sizes. [The design](../gateway-memory.md#one-large-request) has the options and the cost.

**Test.** `BodyParserTest`; five of its seven cases failed before the fix.

**Wide records.** A model that tested this fix found that short records for 250 columns still ended both gateways. A column doubled its array, so a value took up to 16 bytes where 12 were reserved.
Large columns now grow by a quarter (`BodyParserTest.reservesTheSpareCapacityOfGrownColumns`); the cost of the further copies was not measured.
Such a batch then got 413, which `ingest` cannot split, so a new load takes small batches if regular ones would have over 8M values.
That first used the mean record, which missed short records before long ones. It now uses the shortest (`PreparedInputTest.findsOversizedBatchOfShortRecordsBeforeLongOnes`). Such a file got 413 from 512 MiB gateways before, and now loads.

A model that tested the clients found the same 413 in `table load`, whose text requests now end at 2M values (`TableLoaderTest`).

**Why `ingest` does not split after a 413.** A batch is identified by its sequence and body, so its halves are new batches. The whole may still be committed by a larger gateway that had paused, or be sent there by a rerun without the progress directory.
Either counts its records twice, unless the ledger can revoke a sequence. A 413 with its remedy is the milder fault. It remains for gateways well below 512 MiB, for expressions that compute very long texts, and for a load that began with regular batches.
