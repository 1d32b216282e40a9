# Reads of one table row ended the gateways

**Found by** a model that tested tables. Four concurrent reads of a compacted table of 1M rows ended two gateways of 512 MiB (`row-reads-kill-gateways`).

**Cause.** `ShardReader` held all rows of a snapshot or change until the record that lists them, and `RowQuery` reserved nothing. Workers and `TableKeyLimit` held the same copy.

**Fix.** A reader keeps the latest 8 MiB of rows, and reads evicted ones again with a second cursor. If those have been trimmed meanwhile, it continues as after any gap. A read reserves what it holds, or gets 429.
Applying rows to a tentative table as they arrive was rejected: several workers may write snapshots at once, and records may be repeated or reordered, so only the final list gives the order.

**Test.** `ShardReaderTest`.

**Cost.** All but 8 MiB of a larger snapshot or change is fetched twice.
