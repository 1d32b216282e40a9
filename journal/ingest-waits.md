# The waits for a frozen gateway

## Problem

| wait | before | now |
| --- | --- | --- |
| a producer's request, which holds the window | 4 s; 1 s in the generator | 200 ms |
| the close | 750 ms from the start of closing | about 200 ms from the freeze |
| the seal, if the closing gateway freezes | 1 to 1.3 s | 150 ms |
| a Java subscriber | 6 s | 250 ms |

## The close

| option | verdict |
| --- | --- |
| Lower the fold's 750 ms, and count silence before the close | Not built. During a log failover every gateway is silent in the ledger, so the first entry afterwards would drop the healthy ones. It also needs two rules in the fold, by format version. |
| Wait for the eviction | Not built. It takes 1.5 s and a log write. |
| **Gateways probe each other, and a survivor writes `RemoveWriter`** | The command exists since version 1, so the fold is unchanged. |

A broken link between two gateways looks like a death to both. So the silent one must also have written no entry for 180 ms, and a gateway that finds
any other silent writes an entry every 50 ms until the seal. Without a fault there is no extra entry.

The price: a gateway that pauses for 200 ms exactly at a live close answers 503 to its anonymous requests for that window. It used to have 750 ms.
Named producers hold the window and lose nothing. Backfills keep the old rule, since saturated gateways pause often.

`LiveClosingTest` freezes either gateway at 30 phases. The pane is sealed within 300 ms of the freeze, or on time.

## The client

| option | verdict |
| --- | --- |
| Hedge every request after 200 ms | Doubles the uploads on a slow link and at saturation. |
| Probe the gateway after 100 ms, and hedge if the probe fails | Normal acknowledgements take about that long, so most requests would get a probe. |
| **Hedge when the gateway has answered nothing for 200 ms or twice the mean latency, on a budget** | Chosen. |

A budget of one in ten cannot move 32 requests off a frozen gateway. So a hedge is free once a request that started later has been answered.

The loser of a hedge can be committed after the producer's `DELETE`, which would register it again and hold windows for 10 s. The client therefore waits until
500 ms after its last abandoned attempt. A gateway that resumes from a longer pause can still do this, as it could before.

A subscriber asks for a comment every 75 ms. A probe on a second connection would cost more, and two streams would double the traffic.

## Is the generator as strict as before it used the client?

| change | verdict |
| --- | --- |
| A retry kept its first watermark | Weaker: a retry no longer released seconds of windows with its own commit. Each attempt computes it again now. |
| A refused connection is not unknown | Stricter: the checker excuses fewer rows. |
| Backoff once a round, up to 1 s | With two gateways, about 10 attempts in the first second instead of 6, and then 2.7 a second instead of 2. With one gateway, 1.3 a second in a long outage. |
| Default hedge delay and request timeout, instead of 1 s and 10 s | Duplicates race with their originals sooner. In a stall of all gateways the budget allows about 10 copies for each producer, where up to 16 were sent; the rest follow after 4 s. |

### Independent check

Both generators sent one producer's ten batches a second to two mock gateways that stalled together. One run each; the figures are duplicate requests.

| stall, s | 0.7 | 2 | 3.5 | 6 | 12 |
| --- | --- | --- | --- | --- | --- |
| 312b88b | 0 | 10 | 16 | 16 | 26 |
| with the client | 5 | 10 | 10 | 36 | 52 |

Only stalls of 2 to 4 s get fewer. The stalls were at least 11 s apart, so the budget was full; it starts at two hedges. The workload, the
repeated batches, the anonymous producer, the oracle and the checks are unchanged, so the safety checks are as strict. Two things are easier:

- The delay checks see at most about 200 ms of one gateway's stall, where they saw 1 s. A client that does not hedge was not tested before either.
- A hedged batch has an unknown attempt, so its rejected rows are checked only against a range. That now starts at 200 ms instead of 1 s. A named producer has
  rejected rows only after its timeout or under a wrong clock.
