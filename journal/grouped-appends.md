# Grouped appends

## Problem

Each request had its own frame, and often its own sync on three stores and its own ledger entry. A fixed linger of 35 ms had been
[reverted](kernel-second-pass.md#whole-clusters), because it slowed acknowledgements and its gain was within the noise.

## Design

A gateway knows which requests are about to append: their headers have arrived. `AppendGroup` holds a batch only while there is such a
request, and releases the group when the last one arrives, at 2 MB, while a window is closing, or at the first step after 15 ms. The batches then
complete in one step, so they also share a ledger entry. A lone request never waits, and a stalled upload delays one group.

| option | decision |
| --- | --- |
| A timer in the log's client | Tried before. It cannot know that nothing more is coming. |
| Hold frames while one is unanswered | Not built. A burst would still take two frames. |
| An exact count of the requests in progress | Not built. Every failure path would have to report, and a missed one would delay all later groups. |

## Gain

Side by side on three 8-core VMs, with 8 producers that each send every 100 ms. Nanoseconds a reading:

| | before | after |
| --- | --- | --- |
| brokers | 270, 242, 202 | 237, 218, 176 |
| gateways' loops | 83, 77, 64 | 77, 72, 59 |

These producers send at the same moment, which is the best case. Producers with random phases share a group only where their requests overlap.

## Related changes

- A follower no longer answers a Raft request that only announces a commit.
- Between commits the ledger is idle, so each gateway hedged its read at two more voters ten times a second. It now hedges only near a
  close, in a backfill, or when its own entry is 15 ms old. The Raft loops fell from 51, 48 and 48 ns to 49, 46 and 44. We had expected twice that.
