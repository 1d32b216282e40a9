# The ledger logs watermark decisions

## Problem

The watermark heuristics ran inside the ledger's state machine, and gateways apply at least 10 minutes of stored entries again at each start.
So every tuned constant was a new stored format. The ledger went from version 2 to 5 between two releases, its package had 39 version comparisons, and one
missed version [lost acknowledged records](bugs/ledger-replayed-by-newer-rules.md).

## Design

- The state machine keeps commits, manifests, a source's offsets, and one watermark with the live flag (`LoggedWatermark`).
- Each gateway runs a `WatermarkPolicy`, which observes the applied entries. Renewals, announcements and expiries stay in the log, as facts that only the policy reads.
- `AdvanceWatermark` logs what the policy has decided from a prefix of the ledger. It needs no condition: version 5 closed the same windows at the end of that prefix, so a
  producer that registers in between is behind in both versions.
- `FollowClock` closes a live window in the entry that records the time. It is conditional. The state machine limits it by both clocks, and by every entry that the proposer had not applied:
  a commit by its `Producer-Watermark`, and any other command that could add a hold to zero. If that cancels it, the entry still gives the policy the time, and the next one carries the decision.
- Snapshots have the policy's state after the state machine's. A new field there needs a default in the decoder. A changed rule needs nothing.
- `LegacyConverter` applies entries of versions 1, 2 and 5 with a frozen copy of their rules, and hands the producers and the source over at the first entry of version 6.

## Options

Only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| condition | No entry since the proposer's prefix. | Three busy gateways on a slow log can interleave forever, so no window closes. |
| | The state machine keeps each producer's watermark, set by `SetProducerWatermark` and `MarkProducerIdle`. | Up to 4,096 commands for a close. The state machine would still decide which request revives an idle producer, which is a heuristic. |
| | The writer predicts the policy's state after its own commits. | It saves a round trip, but needs a copy of the policy for each entry, and a condition for ignored commits. |
| | **An unconditional decision, and a conditional close by the clock.** | Chosen. |
| a new gateway's policy | Rebuild it from the retained entries only. | `producer_timeout` and a run of sequences can outlast them, and the gateway with the least history would close first. |
| | **Restore it from a snapshot.** | Chosen. |
| old rules | Share the classes until a heuristic changes. | The first change would again alter stored entries. |
| | **A frozen copy.** | Chosen. It duplicates about 1,000 lines, which go when those releases no longer need to open. |

Writer timeouts, revision intervals and the active time stay in the state machine. They order commits, and have not been tuned.

## Cost

A close that records or a Kafka report cause takes one more ledger round trip. A close by the clock, with declared watermarks or anonymous requests, takes none.
A request with a row before a decided close waits for that close, so a client still gets `late` directly after the response to its own watermark.

## Check

The ingest tests and simulations of the three releases recorded 4,029 ledgers, of up to 1,500 entries, with the state after each entry. The converter reproduced
the closing and closed time and the mode of all, and from version 2 on also the positions, the final time and the manifests, both from the start and from snapshots. `LegacyConverterTest` keeps 41 of them.
No trace of versions 1 and 2 in that set has a Kafka source; the stored samples and `LegacySourceTest` cover those rules.

Four of the five sets of version 5 samples were not what 9f0999b9 writes, because they had been written before its last changes. That commit wrote the sets named `v5-final`.
