# An old batch that was repeated after a discard lost records

**Found by** an independent tester of the core, on real processes.

**Symptom.** A query's expression rejected 10 of a batch's 100 records, and the query was discarded. After 10 minutes and 4,096 later batches, a repeat got 200 for all 100. The final result lacked the 10.

**Cause.** The first answer had expired, so the repeat was stored like a new batch. Its block had the first one's ID and more rows, and the worker dropped it as a copy.

**Fix.** `AnswerArchive` keeps an answer with invalid rows until the panes that its batch stored are final. The repeat then gets that answer, or [409](../../docs/ingest.md#repeats), whatever has changed its parse.
By the code, other answers need no such rule: workers add formerly future rows from a later copy, and a row that has become invalid is already stored.

**Cost.** A snapshot of ledger version 5 has a time for each such answer. A job keeps up to 32,768 more answers: by estimate 1 MB of each snapshot, and 6 MB of heap outside the memory pool.

**Tests.** `ExpiredAnswerTest.keepsAnswerWithInvalidRowWhileItsWindowIsOpen` failed before. `AnswerArchiveTest` covers the expiry.
In the tester's script, the repeat now gets 422 with 90 accepted, and the final counts equal the acknowledged ones.

**Still open.** Beyond that number the oldest answer is forgotten, so `AnswerArchiveTest.keepsEveryAnswerWithInvalidRowsOfAnOpenPane` is expected to fail. The archive also lacks the answers of earlier releases.

| option that was not built | why |
| --- | --- |
| 429 at that number | A steady share of invalid records would stop ingest until a long window closes. |
| Separate blocks for the rows that only a discard made valid | Gateways would have to compute the discarded expressions, and batches that are already stored would count twice. |
