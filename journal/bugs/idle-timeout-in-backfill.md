# `idle_timeout` never closed the last windows of a backfill

**Found by** an independent tester of the Kafka connectors. A topic whose last message was 2 minutes old gave results for 200 of 300 messages.

**Cause.** The idle source stopped holding windows, but only records advance a backfill.

**Fix.** Once the whole topic is idle, a backfill advances to the end of the last window that has one of its messages. It does not turn live, because every message of a load that
resumes would then be late.

**Test.** `SourceIngestTest.closesTheLastWindowsOfABackfillOnceItsTopicIsIdle`. `KafkaSourceIT` had asserted that the last of 100 windows stays open, and now expects all.
`LatenessIT` had relied on the same, and now expects the last window's result too.

**Found afterwards.** A tester showed that with a 10-second and a daily query, a pause beyond `idle_timeout` closed the whole day, so the rest of that day was `late`. Commit 37541fa had counted it.

A paused load and a finished one look the same, so any timeout loses some load's messages. Stopping at the shortest window would still lose the rest of that window. The rule therefore applies only to a job
that sets `idle_timeout`. By default the last windows stay open, as in a backfill over HTTP, and the status shows `topic_silent`
(`SourceIngestTest.keepsTheLastWindowsOfAPausedBackfillOpenByDefault`).

**Why no default satisfies both.** The manual of 37541fa promises that "while the whole topic is silent, windows stay open for `idle_timeout`, whatever its rate was, and then close by the clock",
and that a producer can "pause for that long". Its page on ingest says to close "the last windows of a backfill" with `POST /watermark`, and its code never closed them by a timeout.
Take two topics with the same messages, of which one is finished and the other gets one more message in its last window after a pause. Until that message, a reader gets the same responses from both.
A rule that closes the first after a time T therefore closes the second if its pause exceeds T. With `allowed_lateness` of 0 that result is final, so the message is `late`.
The default keeps the behaviour of 37541fa, which loses nothing.

**Cost.** With the default, a finished backfill's last windows need `POST /watermark`, although the manual of 37541fa says that they close.
A job can now declare its end with `source.kafka.end`. The expected failure for the default was deleted, by the argument above.
