# A condition on a table did not protect an expression

**Found by** a model that tested tables. `SUM(wh / seconds) ... WHERE m.kind = 'interval'` rejected a record of another kind with `seconds = 0`, so another query's sum was 10 instead of 510.

**Cause.** The gateway has no tables. It computed the expression under those conjuncts of the filter that read none, which also evaluated a `CAST` that the table's condition should have protected.

| option | verdict |
| --- | --- |
| Guard it with the whole filter, so that workers compute it | Built first (0167e50d). A worker cannot reject, so an overflow in a matching record became NULL unnoticed. The simulation's seed 123 reported that as a wrong exact sum. |
| **Keep it in the gateway, and make a failure NULL** | Chosen. It is the rule for expressions that an update adds, with its warning. It needs no change of the plan, so running jobs get it too. |

**Left open.** A value beyond 64 bits still rejects its record, although the table's condition might exclude it. The sender is told, which a NULL would not do.

**Test.** `TableJoinTest.rejectsNoRecordThatConditionOnTableMayExclude`.

## Looking the key up in the gateway

That would reject only the overflowing records that join. It was tried with `GET` of the table's rows, and not built into ingest.

- A lookup scans the key's shard. It took 37 to 244 ms in tables of 1M and 5M rows, at a load of 120 on 32 cores, and one request may have millions of such records.
- Its answer does not last until the commit. In a backfill, a lookup found no row, another request then wrote one, and the record joined it. An overflow would have been a NULL in an exact sum.

A safe version needs a commit that compares the table's version, which changes the ledger. The present rejection is reported to the sender, and so is the milder fault.
