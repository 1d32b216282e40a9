# A table missed a deletion that compaction had removed

**Found by** an independent tester, from the code. After an outage longer than `delete.retention.ms`, the tombstone was gone, and the deleted row kept joining without an error.

**Fix.** The ledger keeps when the table had last read its topic to the end, at most 10 minutes out of date. A gap in the offsets later than the retention after that time is a lasting `table_error` (`CompactionCheck`).
Refusing every gap was rejected, since a first load has them. Keeping the time only in memory would have made every gap after a restart an error.

**Cost.** A gap does not show whether it had a tombstone, so one of superseded rows stops the table too. So does a first load that outlasts the retention.

**Limits.** It uses the gateways' clocks, and the topic's present setting. A first load without the right `DescribeConfigs` assumes Kafka's default of a day.

**Since then.** A table [loads the topic again](../kafka-tables.md#missed-deletions-without-a-clock), and uses no wall clock.

**Test.** `TableTopicReaderTest`.
