# A producer's first batch was late if its second came 1 s earlier

**Found by:** a review of the limits that the documents stated.

**How it showed:** In a simulation, sequence 0 of a backfill came 8 s after sequence 1, and was late.

**Cause:** A producer may start at any sequence, so [its run started 1 s after the lowest answer](../first-sequence.md).

**Fix:** That second protects the 2 s deadline of live results. Records over a minute behind the clock have no such deadline, so their run now waits 10 s. The Java producer sends its first batch alone, unless it declares a watermark.

**Test:** `ProducerHoldTest.waitsForFirstBatchOfBackfillThatArrivesSecondsAfterSecond`, `BatchRequestTest`. The cases of `RunStartTest` that asserted the 1 s for a backfill assert the 10 s.

**A bug of the first version:** the default timeout is 10 s too, so it could expire before the run had started, and skip a sequence in flight. The run now starts first (`RunStartTest`).

The independent tester of this fix found another: in a live job, new producers with stale first batches each held all windows for 10 s. The longer wait now applies only while the job is a backfill (`ProducerHoldTest`).

**Cost:** the first windows of a backfill that starts above sequence 0 without `Producer-Watermark` close 9 s later.

## A new live job

A job turned live 1 s after the second batch, and closed the empty windows before it, to which the first batch belonged. That gained nothing, because an empty window has no result.
The run's start is now deferred by up to 9 s more, until 500 ms before the job's first window with records is due.

**Test:** `RunStartTest.acceptsFirstLiveBatchThatArrivesSecondsAfterSecond` failed without the fix, and the case passed on real processes.

**Cost:** a new job whose producer starts above sequence 0 shows `backfill` for up to 9 s longer. No result is later.

**Still open:** once a result is due (`KnownIngestBugsTest`). Until sequence 0 arrives, the gateways have seen the same requests as from a producer that starts at 1,
whose window must be served within 2 s (`RunStartTest`). No rule can keep both promises.
