# One request's commit exceeded a log record

**Found by:** the independent tester of limits and guards.

**How it showed:** With 4,096 log partitions, a request with 36 panes over 60 days halted each gateway with `length=1446125 exceeds MAX_RECORD_BYTES`.

**Cause:** A commit has a range for each series and log partition, and a batch could have dozens of series.

**Fix:** A batch that would have over 20,000 ranges puts all its panes in one series. A range takes at most 34 bytes, so every commit fits. Refusing the batch was not an option, because a Kafka source would read it again forever.

**Test:** `LargeCommitTest`. Its first form had the tester's 36 panes and passed without the fix, so it has 46.

**Cost:** such a batch's input is kept until its last pane is final.
