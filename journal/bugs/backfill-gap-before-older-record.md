# An older record after a backfill's last gap keeps windows open (open)

**Found by:** a review of [the rule for jumps](records-stamped-on-arrival.md).

**How it showed:** a backfill sent seconds 1 to 4, then 3,601 to 3,604, then 5, and stopped. No window closed (`KnownIngestBugsTest`).

**Cause:** the older record discards the jump, because the batch before it may have had wrong times.

**Why it stays:** `BackfillClosingTest.acceptsBackfillThatPausesOneRecordAfterBatchWithWrongPastTime` sends the same requests, waits as long, and then sends second 6, which must be accepted.
Any rule that closes the first window in one test rejects that record in the other, so none was built. An open window loses nothing, and a backfill needs `POST /watermark` for its last windows anyway, which closes these too.
