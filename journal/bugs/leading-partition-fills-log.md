# One partition filled the log while another was blocked, and the source never read again

**Found by** an independent tester of the Kafka connectors. After an open transaction committed, none of 808,000 records got a result.

**Cause.** The batches in flight carried the log from 90% of `max_log_size` to above it. At the limit all partitions paused, including the one that could close a window.

**Fix.** Partitions of a large backlog [stay close together](sparse-partition-pins-log.md). If the log is full anyway, and no closed window is about to leave it, the slowest partitions
may add up to the limit again. The preference for the slowest partitions now also applies near the limits of the manifests and the disk.

**Test.** `SourceIngestTest.readsTheSlowestPartitionBeyondTheLimitOfTheLogUntilThatHasDoubled`.

**Cost.** A source can exceed `max_log_size`. The disk's reserve still applies.
