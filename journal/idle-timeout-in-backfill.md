# `idle_timeout` never closed the last windows of a backfill

**Found by** an independent tester of the Kafka connectors. A topic whose last message was 2 minutes old gave results for 200 of 300 messages.

**Cause.** The idle source stopped holding windows, but only records advance a backfill.

**Fix.** Once the whole topic is idle, a backfill advances to the end of the last window that has one of its messages. It does not turn live, because every message of a load that
resumes would then be late.

**Test.** `SourceIngestTest.closesTheLastWindowsOfABackfillOnceItsTopicIsIdle`. `KafkaSourceIT` had asserted that the last of 100 windows stays open, and now expects all.
`LatenessIT` had relied on the same, and now looks only at the window that it revises.

**Cost.** A tester showed that with a 10-second and a daily query, a pause beyond `idle_timeout` closes the whole day, so the rest of that day is `late`. Stopping at the shortest
window would avoid that, but the daily window would then never close, although `idle_timeout` promises it.
