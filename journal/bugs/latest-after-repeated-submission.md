# A repeated submission returned before the source had started

**Found by** the independent tester of the clients and connectors. With `start: latest` and 100 ms of Kafka latency, the gateway was killed during
`job submit`. The command succeeded, and exact results counted 83 and 86 of the 100 messages produced afterwards.

**Cause.** The client takes the retry's 409 for success, but `JobRoutes.submitJob` waited for the source's start only before a 201.

**Fix.** A conflict with a job of the same file waits for the start offsets too, and gets 503 without them, [as the first attempt does](latest-skips-after-slow-start.md).
It waits 2 s, which is below the Java client's request timeout, so that the client's last error has the reason. A deletion of the job ends the wait.

A client may now repeat a submission for minutes, and would create the job again after an operator had cancelled it. So the 503 has the header `Job-Id`, the Java client
sends it back, and a submission with that header creates nothing.

**Rejected.** Waiting 10 s and then answering 409 regardless passed the tester's script. But it still reports success without offsets, and exceeds the client's timeout of 4 s.

**Tests.** `KafkaMessagesIT.confirmsNoSubmissionBeforeTheLatestOffsetsAreStored` and `RidethroughClientTest.repeatsASubmissionOnlyForTheJobThatItCreated`. On real processes, with the
gateway killed during `job submit` and Kafka unreachable for 5 s, 0 of 100 messages counted before the fix, and 100 after it.

**Cost.** With an unreachable Kafka, the Java client blocks for its `retryTimeout`, and then fails although the job exists.
