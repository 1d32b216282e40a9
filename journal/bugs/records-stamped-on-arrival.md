# A few records with a wrong later time ended a backfill

**Found by:** a review of the limits that the documents stated.

**How it showed:** In a simulation, 2, 4 or 100 records with the current time turned a backfill live, and its next batch, 8 s later, was late. Four with a later time in the past closed its windows.

**Cause:** Four records confirmed any advance at once, and two after 1 s.

## Failed attempt

An advance of over an hour to the present waited 10 s, however many records supported it, and a later batch with earlier times discarded it. Three independent testers broke it in turn:
two old readings every 5 s kept a live job in backfill for ever, and an upload of the last six hours closed no window. A straggler could restart the wait without limit. The rule was undone.

## Fix

Each doubt is now bounded, and input without a gap is treated as before (`EventTimeProgress`).

- Four records confirm an advance at once unless they are their batch's outliers, or over half of the advance is one gap. A second batch confirms across a gap, whatever came between the two. A repeat is no second batch.
- A jump to the clock waits 10 s. It gets another such wait only after the backfill has gained a minute on the clock, which a slow or stopped meter clock never does.
- A producer's own watermark omits an unconfirmed jump, so that another producer cannot close its windows meanwhile.

**Tests:** `BackfillClosingTest`, with the cases that broke the first attempt, and `ProducerHoldTest`.

**Cost:** the windows before a gap close one batch or 1 s later. A job that goes from old records straight to current ones turns live with its second batch of four records, or else 10 s later. Ledger snapshots have four more fields.

## Still open

Both have tests in `KnownIngestBugsTest`. No rule fixes both, because up to the pause's end the gateways see the same requests from a wrong clock as from correct input with a gap.

- **Wrong records before a pause, or two batches of them, close windows.** A longer wait only moves the threshold, and delays the end of every sparse backfill.
- **A lone last record far ahead closes nothing.** Closing would lose the rest of a paused backfill, while an open window loses nothing, and `POST /watermark` closes it.
