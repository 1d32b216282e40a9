# `end: TIME` stopped at a commit marker

**Found by** a model that tested the Kafka connectors. A transactional producer stamped its messages with their event times. A job with `end: TIME` counted 100 of 450 messages, in exact and final results. `start: TIME` and `job reset-source --to TIME` began too early.

**Cause.** `ListOffsets` also matches aborted messages and transaction markers, which have the broker's time (`UnifiedLog.searchOffsetInLocalLog` in Kafka 4.4).

**Fix.** Its answer is a lower bound. `TimestampSearch` reads on from there to the first committed message with such a timestamp.

**Cost.** With old timestamps and transactions, the search reads most of the range once more, without parsing it. It waits for an open transaction, since that may abort.

**Test.** `SourceTopicTest.takesNoMarkerOrAbortedMessageForTheFirstMessageAtATime`.
