# A counted Kafka message was listed as future

**Found by** an independent tester of the core. In a rerun with one gateway kill, 6 messages were both in `/rejected` and in a final result.

**Cause.** An attempt appended its rejections before its commit. If it was never committed, the messages were read again, and the clock had meanwhile reached some future ones.
The other rejections were listed twice, which was a known issue.

**Fix.** The append still precedes the commit, but its records have a `ListingLabel`, which the commit names. A reader of the list catches up with the ledger, and omits uncommitted labels
and the log's copies of a record. A gateway continues a series of labels only if the previous one is committed, so the ledger needs one sequence for each series.

**Rejected.** Listing after the commit, as for HTTP, loses the entries at a kill in between, and they are the only record of a source's rejection.
A ledger entry cannot hold them, as a batch may have 32 MiB. Removing copies by `origin` misses a message that the second attempt accepts.

**Tests.** Three cases of `SourceRejectionsTest` showed extra entries without the fix. `SourceIngestTest.listsAnInvalidMessageOnceIfTwoGatewaysReadIt` now passes. `ListingTableTest` covers the eviction.

**Cost.** A source's rejected records have version 2, and the ledger [version 5](source-rejections-not-counted.md). `/rejected` of a job with a source waits for the ledger.
An entry could become visible after later ones, [until pages ended before pending attempts](rejected-cursor-passed-pending-attempt.md).

**Limits.** Entries from before the upgrade have no label, and are all shown. So are those from before the latest 4,096 series, each of which takes a gateway's start or a failed attempt with rejections.
