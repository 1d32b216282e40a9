# With Kafka as the log, a backlog stopped for good if the partitions' rates differed

**Found by** an independent tester of the Kafka connectors. A backfill stopped after 194,930 of 1,010,000 records.

**Cause.** One fetch read the sparse partition to its end. Its blocks, for the last windows, were then at the start of the log, and Kafka trims only by offset.

**Fix.** While the unread messages are many for the log's limit, `SourceLeadLimit` cuts each read at an event time a little ahead of the slowest partition. It measures how much event time
a given number of messages covers, so that the default limit rarely cuts a read.

**Failed attempt.** The limit first applied for a fixed 3 s after a start, when the backlog is unknown. An existing test showed that this delayed small topics, so it now ends once every partition has reported.

**Test.** `SourceWatermarkTest.keepsASparsePartitionCloseToALargeBacklog`.

**Cost.** The messages after a cut are fetched and parsed again. A partition whose first messages are far ahead still keeps Kafka from trimming until their window is exact, and the log
then [exceeds its limit](leading-partition-fills-log.md).
