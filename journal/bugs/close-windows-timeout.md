# `ingest --close-windows` failed while results still advanced

**Found by** the developer who traced a backfill of 250,000 windows. The command gave up 5 minutes after the load, whatever the progress.

**Fix.** The 5 minutes start again whenever `exact_until` advances.

**Test.** `IngestCommandTest`. It was not rerun on real processes, where 490,000 windows now take under 4 minutes.
