# Trimmed entries exhausted a starting broker's heap

**Found by** a model that tested the replicated log. All brokers exited with `OutOfMemoryError` at every start.

**Cause.** The load indexed every entry of every segment, and trimmed only afterwards.

**Fix.** It waits for the confirmed metadata, and skips trimmed entries and deleted topics. So does the scrubber.

**Test.** `StoreCapacityTest.startIndexesNoTrimmedEntry`.
