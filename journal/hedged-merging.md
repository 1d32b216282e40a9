# Hedged merging

## Problem

A merger moved only when its worker was evicted. Eviction now takes 3.5 s, so a frozen merger would delay every window by that much,
and a pause of 1 s by all of it.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Two trees that both get every partial | Doubles the largest burst of every close, and the results topic. |
| Hedge a batch that is not acknowledged | Misses a merger that acknowledges and then dies. If it dies between two acknowledgements, the alternate gets only some inputs. |
| Hedge whenever a window is unfinished after 200 ms | Every takeover would double the merge work of its survivors. |
| The alternate asks the other inputs for their partials | Another message and its retries, on the critical path. |
| **Each input probes the merger, and sends all its unfinished batches to the alternate once it is silent** | All inputs see the same silence, so they need no agreement. |

The alternates are the primary's next workers on the watch ring in two other racks, so no stored format changes. Probes start 400 ms before a close is
due, and a message every 20 s keeps the first alternate's connection open. The primary still gets every batch, so progress never depends on a hedge.
For the same reason an alternate takes no memory from other jobs.

A merger that answers probes is hedged after 250 ms without an acknowledgement, or 1 s without a finished window. Backfills and backlog are never hedged.

## The budget

A bucket of bytes or batches fails here: inputs would run out at different times, and an alternate with most of the inputs has wasted all of them. So the unit is
the close. A late close loses tokens even if it gets no hedge, and a cluster that is late at every close stops hedging until it has recovered.
Silence and lateness have separate budgets, of 10 and 3 consecutive closes. Otherwise a job whose results always take 1 s would lose its protection against pauses.

## Measurements

`HedgedMergingTest` pauses a leaf merger or the root for 0.3 or 3 s, at 26 phases around the close. Every result comes within 300 ms of the close,
and within 100 ms if the root died 400 ms before it. With the root paused at every close, merge traffic returns to within 10% of normal.

## What stayed

We expected to delete both relays of [partial connectivity](partial-connectivity.md). A broken link is late at every close, which the budget cannot tell from
overload, and with two workers no alternate reaches both. So they stay, and a relay is now tried after 400 ms if the merger is silent.
An alternate root at first relayed its appends too, which raised the duplicates after an outage of the results topic from at most 6 to 10. It no longer does.
