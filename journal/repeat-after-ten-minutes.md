# A repeat after 10 minutes reported counted records as late

**Found by:** a review of the documented limits; see also [the case of `ingest`](ingest-counted-as-late.md).

**How it showed:** a counted batch was repeated after its answer had expired and its window had closed, and got 422 with `late`. No result was wrong.

**Cause:** a batch without a retained answer was taken for a new one.

**Fix:** `AnswerArchive` is in the ledger's snapshots, so every gateway has the same one.

- It keeps the answers to a job's latest 4,096 batches, whatever their age.
- For 8,192 producers it keeps the bounds of their sequences and event times, by minute. A batch gets 409 if all its rows are late, and it lies within bounds that are 10 minutes old and have lost an answer.
- The producers of `ingest` get no 409, because a resumed load must continue. The command reports a late record as `unconfirmed` if the job had its batch before.

**Tests:** `ExpiredAnswerTest` (three cases) and `RepeatedLoadTest.reportsLateRecordAsUnconfirmedIfJobHasItsBatchFromAnotherStateDirectory` failed without the fix.
On real processes, after 700 s, a batch among the latest got its first answer, and an older one got 409.

**Cost:** a snapshot grows by about 13 bytes an answer and up to about 250 bytes a producer, by estimate. A new body that reuses such an old sequence with only late records gets 409 instead of 422.
A `future` record stays rejected for as long as its batch's answer is kept.

**Still open:** a forgotten batch that also has a record of an open window, or whose producer is forgotten, is answered like a new one (`ExpiredAnswerTest`).
Bounded memory cannot tell it from another body with that sequence, and a 409 would refuse the on-time records of a producer that restarted at sequence 0.
