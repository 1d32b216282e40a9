# On Kafka, trimmed input counted towards `max_log_size` for up to 5 minutes

**Found by** an independent tester of Kafka as the log. A limit of 44 windows refused input although only one window was open.

**Cause.** The size was that of the files, which a stock Kafka deletes only every 5 minutes.

**Fix.** A gateway subtracts the share of the offsets that have been trimmed since the files last shrank. Kafka does not report their size, so that is an estimate.

**Test.** `KafkaLogTest.omitsTrimmedRecordsFromTheSizeBeforeKafkaDeletesThem`.

**Cost.** Two more requests for each measurement. A gateway that has just started has no earlier size, so it reads up to 1 MiB at four offsets of each partition, and multiplies the mean
record size by the retained count (`omitsTrimmedRecordsFromTheFirstMeasuredSize`). The error of that sample lasts until Kafka next deletes files.
