# A sink with many queries writes late

**Found by** the independent tester of the connectors, and rerun by a second, both on 4 cores of a loaded machine.

**Symptom.** With 64 queries and three Kafka brokers, results reached the topic a median of 3.2 to 5.2 s after their window's end, and the HTTP API after 0.6 s.
With 24 queries of 1 s and one broker at a round-trip time of 150 ms, the topic lagged by 6 to 11 s.

**Cause.** Each query's position has its own consumer group, and a transaction stores them one after another. Changes of the group coordinator probably add to that with several brokers, which was not isolated.

**At first.** One group for all positions would change the stored format, and was not attempted.

**Test.** `KafkaSinkIT.writesResultsOf64QueriesWithinTwoSeconds` was expected to fail.

**Fixed** by [keeping the sink's progress in the log](../sink-progress-in-the-log.md).

**Again.** The test failed once under load, and always once the sink also reserved its versions in Kafka. A trace of the proxy showed 11 to 13 requests of 200 ms each, one after another:
three metadata refreshes, three or four batches of 16 kB, and a second transaction for the results that had come a moment after the first. Five closes took 1.8 to 2.6 s.
The producer now sends a batch of up to 64 kB at the commit and keeps its metadata for 10 s, and the sink waits 50 ms after the first result. That leaves five requests, and 0.9 to 1.1 s on a loaded machine.
