# The end of a source left a replaced query's window open

**Found by** a model that tested the Kafka connectors. An update shortened a query's window while a job with `end` was reading. The last window of the earlier definition never closed.

**Cause.** The final watermark covered only the current queries.

**Fix.** It covers every published window that contains the last record (`JobPlan.findLastActiveEnd`), also after an explicit `idle_timeout`.

**Test.** `SourceIngestTest.finalizesTheLastWindowOfARemovedQueryAtTheEnd`.
