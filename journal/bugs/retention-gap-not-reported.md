# A loss to retention was not reported for a partition that had not been read yet

**Found by** an independent tester of the Kafka connectors. 200 messages were deleted during an outage, and `source_error` stayed empty.

**Cause.** The earliest start was stored as offset 0, so a gap at offset 0 had to be ignored.

**Fix.** The job stores each partition's real start offset, and reports every gap.

**Test.** `SourceCursorTest.reportsAGapBeforeTheFirstMessage` and `SourceTopicTest`.

**Cost.** A job starts to read only once every partition has a leader.
