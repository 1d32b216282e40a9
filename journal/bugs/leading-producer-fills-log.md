# An HTTP producer that ran ahead filled the log for good

Found by an independent tester of the core.

**Symptom.** Of two producers of a backfill, the faster filled 90% of `max_log_size` with later windows. The slower needed more than the rest to finish the oldest window, and both got 429 for good.

**Cause.** [The same deadlock of a Kafka source](leading-partition-fills-log.md) had been fixed for that source alone.

**Fix.** Any named producer that holds the oldest window may add the limit again, if other input may have filled the log. A lone producer is still refused at the limit.
One that declares its watermark cannot be told from anonymous input beside it, so it counts as alone.

**Test.** `LogSizeLimitTest`.

**Failed attempt.** The first version gave the allowance whenever a second producer existed, also if the oldest window alone filled the log. `AcknowledgementTest` caught that.
