# A repeat after 10 minutes reported counted records as late

**Found by:** a review of the documented limits; see also [the case of `ingest`](ingest-counted-as-late.md).

**How it showed:** a counted batch was repeated after its answer had expired and its window had closed, and got 422 with `late`. No result was wrong.

**Cause:** a batch without a retained answer was taken for a new one.

**Fix:** `AnswerArchive` is in the ledger's snapshots, so every gateway has the same one.

- It keeps the answers to a job's latest 4,096 batches, whatever their age.
- `ingest` reports a late record as `unconfirmed` if the job had its batch before.

**Failed attempt:** [a 409 for older batches](restarted-producer-refused.md).

**Tests:** `ExpiredAnswerTest` (two cases) and `RepeatedLoadTest.reportsLateRecordAsUnconfirmedIfJobHasItsBatchFromAnotherStateDirectory` failed without the fix.
On real processes, after 700 s, a batch among the latest got its first answer.

**Cost:** a snapshot grows by about 13 bytes an answer, by estimate. A `future` record stays rejected for as long as its batch's answer is kept.

**Still open:** a batch whose answer is no longer kept is answered like a new one (`ExpiredAnswerTest`). Bounded memory cannot tell it from another body with that sequence.
