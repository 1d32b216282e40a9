# An upgrade reopened closed windows, and lost their new records

**Found by:** an independent tester of the ingest fixes.

**How it showed:** a job of commit d1b6757 had closed windows after a producer's timeout. After the upgrade its `closed_until` was five minutes earlier.
Records for those windows got 200, and no result counted them.

**Cause:** two fixes changed what ledger entries mean, and kept version 3: [only `ExpireProducers` ends a timeout](isolated-gateway-loses-hold.md), and [a first run starts later](first-batch-overtaken.md).
Gateways rebuild their state from at least 10 minutes of entries, so holds came back that had ended. Every stored sample closed its windows by `POST /watermark`, which ignores holds.

**Fix:** the ledger has version 4, and both rules apply only to entries of that version. The other changes since d1b6757 only add fields, or decide which commands a gateway submits.

**Test:** `ProducerFormatsTest`, whose `v3` samples d1b6757 wrote. Both failed without the fix.
On real processes, upgrades from d1b6757, 37541fa and 0.1.0 with open windows and named producers then counted every acknowledged record.
A one-time check applied 132,472 entries from the ingest tests of d1b6757 to that commit's states: 530 gave another state before the fix, and none after it.

**Cost:** d1b6757 refuses the new ledger. Entries of version 3 from the unreleased commits in between are applied by the rules of d1b6757.
