# A discarded query kept rejecting records

**Found by** the independent tester of the core. After `--discard` of a query with `100 / meter`, records with `meter` 0 were still `invalid` for all queries. With daily windows that lasts until midnight.

**Cause.** Gateways computed its expressions up to the update's boundary, to keep a retry's answer equal. [Answers are now restored](repeat-with-corrected-content-type.md) without that.

**Fix.** An expression that only discarded queries read is not computed at any event time. A manifest names its plan version, so no worker finishes a window of that query from such rows.

**Test.** `JobUpdateTest.acceptsRecordOfOpenPaneOnceItsFailingQueryIsDiscarded`.
