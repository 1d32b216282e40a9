# One stored record could postpone a job update indefinitely

**How it showed:** A backfill had one record a day ahead of the others. An added query was accepted, but had no result until the input reached that day.

**Cause:** An update's boundary [follows every stored row](../job-update.md), because stored blocks lack the added columns and have the old panes.

| option | outcome |
| --- | --- |
| Start the update before that record. | The added query's window of that record would be exact without it. |
| Encode the stored rows again. | The log lacks the columns that no query read. |
| **Refuse the update, unless the request accepts the boundary.** | Chosen. |

The command carries the longest gap that may precede the boundary (`BoundaryLimit`), so the ledger checks it in order with the commits, and the limit can change without a new format.
Settings that apply at once are never refused, nor is `--discard`. A live job stores no record over a minute ahead, and is not checked.

**A wrong first version** measured the gap from the closing time. It refused ordinary updates of a job with `watermark_delay: 1h` (`JobUpdateIT`). A gap now needs rows on both sides, and the limit includes the delay.

**Test:** `JobUpdateTest.refusesAddedQueryAfterStoredRecordFarAheadUnlessBoundaryIsAccepted`. It replaces a test that expected the first option.

**Cost:** a backfill whose open input has a real gap needs `effective_at`.
