# An added query's division by zero took the record from all queries

**Found by:** a review of the limits that the documents stated.

**How it showed:** after an update added `SUM(100 / id)`, records with `id` 0 were `invalid`, and the existing count lost them.

**Cause:** gateways treated added expressions like submitted ones.

**Fix:** in an added expression, a division by zero or a failed `CAST` is NULL, as over aggregates, and the reply has a warning. Such an operation has no value that a result could omit.
A value beyond 64 bits does exist, so an exact sum without it would be wrong, and it still rejects the record. A submitted expression is unchanged, also if an added query shares it.

**Rejected options:** a window that stays `unavailable` would never let the log be trimmed. A NULL aggregate for the whole group has no meaning for a failing `WHERE` or key.

**Test:** `JobUpdateTest.keepsRecordForExistingQueryWhenExpressionOfAddedQueryFails`. The simulation's added aggregate now overflows on the rows on which it divided by zero, and divides by zero on others.

**Cost:** the same file is stricter when it is submitted than when an update reaches it.
