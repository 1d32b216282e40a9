# Responses to repeats last until their panes are final

**Problem.** Three cases gave a repeat a wrong response, or none.

1. Beyond 32,768 later batches with invalid rows, a repeat after a discard was [acknowledged and not counted](bugs/old-repeat-after-discard-is-lost.md).
2. A forgotten batch's counted records were [reported as late](bugs/repeat-after-ten-minutes.md).
3. A repeat was parsed with the newest plan, and [got 409](bugs/repeat-with-corrected-content-type.md) if the rejected list could not explain the difference.

## Options

The figures are estimates for 1,000 batches a second.

| option | cost |
| --- | --- |
| Keep every response and ledger entry until final, as jobs with lateness did | 429 at 6 million batches, which is 69 a second with daily windows. A starting gateway reads a day of entries. |
| One table, wholly in snapshots | It would replace `FirstCommitTable`, which old entries need anyway. Every job would write 8 MB a snapshot. |
| Only sequence ranges | A restarted producer reuses its sequences, as the Java client does. [Refusing those failed](bugs/restarted-producer-refused.md). |
| Invalid row indexes in the commit | Up to 4 MB for one batch, more than a ledger record. |
| An index of responses on disk | Exact without a bound, but needs a new topic with compaction by hash. Not built. |
| **Keep only the responses that a repeat cannot reproduce** | Chosen. |

## Design

`ResponseTable` replaces `BatchTable`, `BatchResponseCache` and the second table inside `RejectionTable`. Its class comment lists the states.

- A fully accepted batch of one pane, in a job without lateness, is not kept beyond 10 minutes: its repeat has the same blocks, which workers count once. So daily windows limit no rate.
- Other responses are in snapshots until their panes are final, at 15 to 30 bytes each. The ledger is trimmed whatever the lateness. Snapshots are encoded off the event loop, and spaced to 100 kB/s.
- A response has its plan version, and `SupersededPlans` has that plan. The repeat is parsed with it, which also reproduces the messages. `ResponseRestorer` remains for another release or content type.
- Removed responses leave `BatchSetBounds` for each producer. Late rows of a batch inside them are `unconfirmed`.
- At the memory limit, responses are evicted instead of refusing all input. Only a batch inside the evicted bounds, whose blocks could differ from the first attempt's, gets 409.

**Wrong guesses.** One job-wide time would mark every old late record as unconfirmed. A bound on a batch's largest time fails for a repeat with `future` rows.
A bound on its smallest time matches every batch of a restarted producer that has one late row. The median has neither fault, so the commit carries it.
The flag `unconfirmed` must be in the commit too, or the second repeat gets a plain `late`.

## Limits

With 24 hours of lateness every response is required, and 320 MiB hold about 6.7 million: 78 batches a second for the whole day, or the last 2 hours at 1,000.
Ingest continues beyond that, and a producer that was cut off keeps its latest responses. The index on disk is the next step if whole streams must be replayed hours later.

Checkpoints inside a window must keep the block IDs of an open pane. Otherwise `computeRequiredUntil` has to require those batches too.

**Tests.** `ResponseTableTest`, `ExpiredResponseTest`, `JobUpdateTest`, `ProducerRequestsIT`. Snapshots of millions of responses have not run on real processes.

**Changed tests.** The expected failure for a forgotten batch in a final window now asserts `unconfirmed`, by [this proof](proof-repeated-requests.md#a-repeat-whose-response-has-been-removed).
The one for a repeat across an update faked the second parse; `JobUpdateTest` now makes a real update. A repeat that was parsed before a discard now gets its response instead of 429.

## What the ledger keeps

A commit names its batch's accepted times, plan version, row count and a hash of its invalid rows. A gateway keeps these (`ResponseTable`), and parses a [repeat](../docs/ingest.md#repeats) with that version.
The state machine keeps the first commits of the last 20 s, up to 32,768 (`FirstCommitTable`). It ignores a commit that differs from its batch's first, or whose gateway had not seen a
batch that has left this table. So concurrent attempts cannot add rows to a response.
