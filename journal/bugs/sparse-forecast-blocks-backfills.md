# A sparse backfill's forecast blocked other backfills

**Found by** the independent tester of [the fix for concurrent backfills](index-forecast-ignores-other-jobs.md), which caused it, on real processes with gateways of 128 MB.

**Symptom.** Two exports, sorted by meter and with 2,312 windows each, got 429 after 160 of 400 batches and did not continue. So did a third backfill with 79 windows.

**Cause.** The forecast counts a sparse pane once for each of its blocks, and the holder's exemption lets it exceed the pool. The other backfills then had a limit of 0, so one retained window refused their holders.

**Fix.** A backfill and its holder keep a tenth of the limit that applies without other jobs' forecasts. The three loads now finish, and both cases of the earlier fix admit as many windows as before.

**Cost.** Once the forecasts fill the pool, each further backfill can still take 4% of it.

**Test.** `ResultIndexMemoryTest.acceptsSmallBackfillsBesideOneWhoseForecastExceedsThePool` failed before.

**Still open.** A backfill with more closed windows waits until the sparse one's windows close or its own expire. A tighter forecast needs the panes of a sparse batch, which the ledger does not store.
`grantsABackfillItsShareBesideASparseOne` is expected to fail.
