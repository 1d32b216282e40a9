# A source's hold included the time before it

**Found by** an independent tester of the operator's tools.

**Symptom.** At the first scrape of two holds, `job_source_holding_since_timestamp_seconds` was already 49 and 177 s old.

**Cause.** The start changed only with the reason, and a partition that keeps up has the reason `behind` too.

**Fix.** The start follows the clock while such a partition lags by at most 2 s. A `backlog` or an `open_transaction` still counts from its own start. No format changed.

**Test.** `SourceWatermarkTest.excludesTheTimeWithoutLagFromAHold`.
