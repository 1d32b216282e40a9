# A listener's corrected record failed `close`

**Found by** the independent tester of [the earlier fix](listener-deadlock.md). A listener sent a corrected record for a batch that `close` had flushed. The producer failed with
"is closed", and 49 of 50 rejections were never reported.

**Cause.** `close` refused new records before it flushed, also those of the listener.

**Fix.** The listener may send during `close`, which flushes again until nothing is left. After 10 more flushes it throws, so a record that is always rejected cannot hang it.

**Test.** `RejectionListenerTest.deliversRecordThatIsCorrectedDuringClose` and `failsCloseIfEveryCorrectionIsRejected`.
