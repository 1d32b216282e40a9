# A backlog overfilled the result index, and a full index hid held windows

**Found by** a review of `ResultIndexMemoryTest`, which only sent one window a second. The simulation reproduced both faults.

**Symptom.** A live job accepted a backlog of any number of windows at once, and its index then exceeded its limit. While the index was full, a held window with acknowledged records got no version.

**Cause.** The refusal counted only the windows that already had a result, and ingest is faster than the workers. For the same reason every `unavailable` version was new room, so a full index got none.

**Fix.** Each request is checked against a forecast (`JobResults.forecastIndex`), in backfills too: the retained windows, and those that the ledger's unreleased panes may yield.
Windows with records are thus counted before they are published, and get their `unavailable` versions up to 1.5 times the limit.

| rule | why |
| --- | --- |
| The forecast is at most one pane for each unreleased block. | The ledger knows only the span of a sparse batch. |
| The producer that holds the oldest window is served while closed windows take at most a quarter of the limit. | Open windows never expire, so a leading producer would otherwise stop the job for good. |
| Open windows without records get versions only while inexact ones take at most a quarter of the limit. | They would take the room of the backlog that must finish them. |

**Not fixed.** Both have an expected-failure test.

- The requests in flight, and windows that one producer both fills and holds, can still exceed the limit. Refusing the holder would stall the job for good, and on an estimate that is too high for sparse input.
- A held window whose records were all refused gets no version. One for each second of the refusal would be unbounded.

**Test.** `ResultIndexMemoryTest`: the unpaced backlog with a running and a paused worker, the leading producer, and the held window failed before the fix.

**Cost.** A backlog near the limit gets 429 sooner, and a sparse one may get it until the workers have caught up.
