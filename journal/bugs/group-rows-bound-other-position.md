# Row i of an approximate group did not bound the exact row i

**Found by** a model that tested takeovers, 306 times. The row sink keys rows by their position, so a key's exact value could lie outside its earlier bounds.

**Cause.** The rows of one group of a join, a union or a `RANK` were sorted by their lower bounds. Overlapping intervals may have the other order.

**Fix.** `GroupOrder` gives all rows whose order is uncertain the hull of their intervals, and the budget then decides as for any row. Withholding such groups is simpler, but would withhold every union that has two equal rows.

**Tests.** `ApproximateResultTest.widensRowsOfOneGroupWhoseOrderIsUncertain`. `GeneratedQueriesTest` now compares each position with the exact result, and failed before the fix.
