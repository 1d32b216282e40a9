# An older record keeps the windows before a gap open (open)

**Found by:** an independent tester of the ingest fixes.

**How it showed:** a backfill ended with ten records an hour after the others, and then one older record. The earlier windows stayed open. The previous release closed them, and rejected that record as `late`.

**Cause:** since [gaps are doubted](records-stamped-on-arrival.md), the older record discards the jump.

**Not fixed:** the same requests are a batch with wrong times followed by correct input, where a close loses records. That was the worse bug, so its fix stays. No other rule was built.

**Test:** `KnownIngestBugsTest.closesWindowsBeforeGapWhenOlderRecordFollowsLastBatch`.
