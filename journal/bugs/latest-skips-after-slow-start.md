# `start: latest` skipped messages of a distant Kafka

**Found by** an independent tester of the clients and connectors. With a round-trip time of 600 ms, 92 of 100 messages that were produced after the 201 counted.

**Cause.** The submission was answered after 5 s, or at the reader's first error. The reader took the partitions' ends whenever it got that far.

**Failed attempt.** The plan had the time of the submission, and a reader that learned the ends over 5 s later started at that Kafka timestamp. The answer waited up to 10 s.
That made the start depend on the messages' timestamps, as independent testers showed. One earlier message with a future timestamp moved the start back to it, and 1,100 messages counted instead of 100.
With historic timestamps and a round-trip time of 1.2 s, 91 of 100 counted.

**Fix.** The job always starts at the ends, and no submission succeeds before the ledger has them. After 10 s it gets 503, and [so does its retry](latest-after-repeated-submission.md).

**Test.** `KafkaMessagesIT.confirmsNoSubmissionBeforeTheLatestOffsetsAreStored`, with a future timestamp before the answer and a historic one after it. On real processes, with Kafka
unreachable for 10 s and historic timestamps, 0 of 100 messages counted before the fix, and 100 after it.

**Cost.** A job with `start: latest` cannot be submitted successfully while its Kafka is unreachable. `job submit` gives up after about 20 s, and the job remains.
