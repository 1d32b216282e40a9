# `start: latest` skipped messages of a distant Kafka

**Found by** an independent tester of the clients and connectors. With a round-trip time of 600 ms, 92 of 100 messages that were produced after the 201 counted.

**Cause.** The submission was answered after 5 s, or at the reader's first error. The reader took the partitions' ends whenever it got that far.

**Fix.** The plan has the time of the submission. A reader that learns the ends over 5 s later starts at that Kafka timestamp. The answer waits up to 10 s, whatever errors the reader has. A longer wait
would not suffice, since the CLI repeats the request after 15 s and takes the 409 for success.

**Test.** `SourceTopicTest`.

**Cost.** A submission with an unreachable topic takes 10 s.

**Found afterwards.** An independent tester showed that one earlier message with a future Kafka timestamp moved the start back to it: 1,100 messages counted instead of 100.
Such a topic now starts at its ends if they precede the answer (`startsAtTheEndsInSpiteOfAFutureTimestamp`).

**Limit.** After 10 s, the start depends on the messages' Kafka timestamps. With historic ones and a round-trip time of 1.2 s, 91 of 100 counted.
`readsAHistoricTimestampThatFollowsTheAnswer` is expected to fail.
