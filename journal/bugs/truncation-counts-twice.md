# Two unclean leader elections made a source count messages twice

**Found by** an independent tester of the Kafka connectors. A stale replica was elected and failed, and the first leader returned with its full log. 200 messages counted as 300.

**Cause.** The reader moved back at the truncation, and forgot how far it had read.

**Fix.** The checkpoint keeps the leader epoch and the offset from before each truncation, in ledger format 3. The reader skips batches of that epoch or an earlier one below that offset.
It keeps nothing if the present leader's epoch is no higher, as after a restore of Kafka, because it would then skip new messages.

**Test.** `SourceCursorTest`, `MessageCursorTest.skipsRestoredMessagesOnlyUpToTheEpochThatWasRead` and `SourceStateTest.storesTheTruncationsOfACheckpoint`.
