# A table skipped messages after Kafka had truncated its topic

**Found by** an independent tester of tables. Kafka lost the end of a partition. The table reported `table_error`, but once the partition had grown past its offset again, the error cleared and the messages before that offset were missing.

**Cause.** The reader fetched by offset alone, and its error lasted only as long as the fetch failed.

**Fix.** The ledger keeps the leader epoch of each partition's last message, so Kafka reports a divergence even after the partition has regrown. It also keeps the loss, after which the topic is never read again.
Continuing was rejected: the table would keep rows that the topic no longer has.

**Since then.** A table [loads such a topic again](../kafka-tables.md), and probes for corrupt batch offsets as a source does.

**Test.** `TablesIT.loadsATopicAgainThatHasLostMessages`.
