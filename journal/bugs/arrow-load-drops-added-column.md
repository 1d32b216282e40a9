# An Arrow load dropped a column that was added while it ran

**Found by** the independent tester of the clients and connectors. The file had the column, `ingest` exited with 0, and the exact sums were NULL.

**Cause.** `ingest` converts Arrow records to JSON with the columns of the plan that it read at its start.

**Fix.** Such a batch names its column count, and a gateway refuses it with 412 if it would read more. The same command then resumes. A check before each batch was not built, because a retry can still cross the update.

**Cost.** The load also stops if its file lacks the added column.

**Test.** `JobUpdateIT.refusesConvertedRecordsThatLackAnAddedColumn` and `RepeatedLoadTest.resumesArrowLoadThatAnAddedColumnHasInterrupted`.
