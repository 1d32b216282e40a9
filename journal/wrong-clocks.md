# Event time that one wrong clock cannot move

## Problem

A backfill closes windows by event time alone, and a closed window rejects its rows for good. With the
largest event time as the watermark, one meter whose clock says "today" ends a backfill of last year and
turns the job live. Yet an in-order file must close its windows as it goes, also when it arrives one record
at a time, has one key, or has hours between records.

## Options

These were compared on the cases in `BackfillClosingTest`, by reasoning; only the last was built.

| option | fails on |
| --- | --- |
| A high percentile of each batch | One-record batches. It also trails a long in-order batch by a share of its span, so the last windows stay open. |
| The second largest time ever seen | Two wrong records anywhere in a backfill, however far apart. |
| Two distinct keys must agree | A job with one sensor never closes. |
| Limit each step to a few windows | Sparse data falls further behind with every record, and a wrong record still closes a few windows. |
| **Two records agree, and they are near each other in the stream** | Chosen. Fails on two consecutive wrong records. |

## Decision

Within a batch, the second largest time counts, after leaving out rows above a limit: the 90th percentile
of 64 sampled rows, plus a minute or half the sample's spread. So scattered wrong records do not support
each other. Times above the limit count if the batch ends with two of them, which is how in-order input
looks after a gap. A one-record batch counts up to the previous batch's leading time. At first every
batch did, but then one record 30 s ahead in each batch would have been an agreement. A hash of the body
keeps a retry from supporting itself.

That rule trails by one record, which three cases cannot accept:

- A live producer that sends a record every few seconds would delay every result by that interval. If
  its previous record matched the clock, the next one counts up to the clock.
- A live job with a single record would never close. The same record could be the wrong clock at the
  start of a backfill, so the decision waits until its window is due. A test with a record 50 s old
  showed that this can be no wait at all, so such a record waits for `producer_timeout`.
- The last record of a backfill. It counts after `producer_timeout` without input, if it is within a
  minute. At once would let a clock that is 30 s fast close three 10 s windows. [The audit](interface-audit.md) added the
  longest window to that minute, because one record in the next 5-minute window could not close the one before.

Where a doubt remains the window stays open, because `POST /watermark` can close it and nothing can
reopen it.

## Consecutive wrong records

The rule above let two neighbouring records dated today end a backfill, and a lone current record that arrived
just before its window was due turned the job live with almost no wait.

Asking for more records only moves the threshold, and sparse input trails by as many. What tells a wrong clock from a gap
is that the stream comes back. So a thinly supported advance of over a minute now waits 1 s, and a later batch of the same
producer that returns to earlier times discards it. The lone record waits the same second. Waiting for
`producer_timeout` would catch slower producers, but a live job that starts with one or two records would miss its first 2 s
deadline. Only the same producer's later sequence can contradict, since other producers and retries are often far behind.

The first version treated every job's first time as such an advance, and five tests that start a backfill with two records
saw their windows close a second late. A first time now waits only if it matches the clock. Sparse one-record input still pays up to 2 s.

The wait also broke a test of a leader whose clock jumps ahead, and the test was first changed from two records to four. That hid a
real fault: confirmed under the wrong clock, the job stayed a backfill, and no entry followed once the clock was right, so its window
stayed open until the next record. A gateway now writes entries while its own clock says that the job is live. The test runs with both counts.

## The rules in full

Event time is *reached* when two records agree on it, in one batch, or in a one-record batch and the batch before.
Records far ahead of the rest of their batch are left out, unless the batch ends with two of them. So
one record with a wrong clock is stored in its own window, and closes nothing. A lone record counts
only where something else supports it:

- it is within the job's longest window plus 1 minute of the time reached, and no record has followed it for `producer_timeout`;
- it and the record before it match the clock;
- it matches the clock, and is still the job's only record when its window is due and 1 s has passed, or after
  `producer_timeout` if that window had already ended.

An advance of more than 1 minute counts at once only if four records of one batch support it (in a large batch, four of
64 evenly spaced ones). If over half of it is a gap without records, a second batch must do so too. Otherwise it counts after 1 s, and is discarded if by then a later batch of the same producer is
more than 1 minute behind it. Anonymous requests are one producer here. A job's first time is such an advance only if
it matches the clock or follows a gap.

A backfill's jump to the current time waits 10 s instead. It waits so again only after the backfill has gained a minute on the clock, so stragglers cannot keep a job from turning live.
