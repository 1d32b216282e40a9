# The messages of a partition that was added in a backfill were late

**Found by** an independent tester of the clients and connectors.

**Symptom.** A topic got a third partition between two loads of a backfill. It was written first, and the other two right after it. In 4 of 20 tries, its 590 messages were rejected as `late`.

**Cause.** A reader learned of partitions from metadata that was up to 200 ms old. A live job's event time advances by only that much meanwhile, but a backlog's by any amount.

**Fix.** In a backfill, or while a close is 2 s overdue, a fetch with messages is followed by a metadata request to the same broker. If the topic has more partitions than the ledger, the response is dropped and fetched again.
The case then passed 24 of 24 tries. The sink and the log's readers derive no time from their set of partitions.

**Not chosen.** Asking the fetch for the next partition index needs no second request, but counts as an error in the broker's metrics. A refresh of the shared metadata may go to a frozen broker, and would hold all fetches.

**Cost.** One more round trip for each such fetch, which was not measured. A job that keeps up sends none. A broker that has not yet heard of the partition still hides it.

**Test.** `SourceSessionTest.readsNoBacklogUntilTheLedgerHasAnAddedPartition`.
