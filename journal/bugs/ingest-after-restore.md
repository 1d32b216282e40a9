# After a restore, `ingest` skipped a file that the job had lost

**Found by:** an independent tester of the operator's tools.

**How it showed:** a file was loaded after a backup, the backup was restored, and the same command reported 1,000 records "in an earlier run". The exact result had 1,000 of 2,000.

**Cause:** a restored job keeps its ID, so the progress file still applied, and nothing compared it with the job.

**Fix:** the ledger keeps the committed sequences of the last 16,384 loads (`LoadTable`). A load whose progress is ahead of them starts again. Progress that is older than the table, or of an earlier release, is trusted.

**Rejected options:** sending the batches of open windows again on every run would list counted records as late. A restore cannot be told from a restart by the nodes' incarnations.

**Tests:** `RepeatedLoadTest.loadsInputAgainOnlyAfterRestoreHasDiscardedIt`, `LoadTableTest`.

**Cost:** one request for each run, and about 17 bytes of the ledger's snapshot for each load.
