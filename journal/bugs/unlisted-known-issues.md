# Open bugs that had no test or no row

**Found by** an independent comparison of the journal and the manual with the known issues. None of these got a further attempt at a fix.

| case | why it stays | test that is expected to fail |
| --- | --- | --- |
| A forgotten batch's rejections are counted again. | [The table of counted batches is bounded.](../rejection-counts.md#counting-a-retry-once) | `ExpiredAnswerTest.countsRejectionOfForgottenBatchOnce` |
| Two readers of a Kafka partition both list a rejected message. | [Copies are omitted](counted-record-listed-as-future.md) only if they are equal and have a sequence. | `SourceIngestTest.listsAnInvalidMessageOnceIfTwoGatewaysReadIt` |
| A repeat across a job update gets 409. | [No hash covers late and future rows.](repeat-with-corrected-content-type.md) | `KnownIngestBugsTest.repeatsAnswerAfterUpdateHasMadeFutureRecordInvalid` |
| An Arrow load with a batch in flight cannot resume after an added column. | [It would count twice.](arrow-resume-counts-twice.md) | `RepeatedLoadTest.resumesArrowBatchInFlightWhoseRecordsGainColumn` |
| A sink repeats its results if its position expires during an outage. | [Only the user's Kafka stores it.](sink-position-expiry.md) | `KafkaSinkIT.writesAVersionOnceIfThePositionExpiresWhileNoGatewayRuns` |

## An expected failure with the wrong cause

`SourceWatermarkTest.countsEachMessageOnceAfterAFailoverToAMirror` expects 110 messages and counted 4, because it read each topic only once. No fix for mirrors could have made it pass.
It now reads for 2 s, and fails with 210. All other expected failures were run too, except that of `CorruptLogIT`, and their messages match their stated causes.
