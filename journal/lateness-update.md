# An update changes `allowed_lateness`

## Problem

The [Kafka default of 2 minutes](kafka-default-lateness.md) replaced the source's heuristics. An upgraded job kept `0s` without them, and rejected messages that the earlier release had counted.
The ledger, the control state, the workers and the result index all fixed "has lateness" at the submission.

## Decision

The change applies at the ledger's closing time, to every window that is not final. A gateway submits it for an upgraded Kafka job before it reads a message.

| option | outcome |
| --- | --- |
| Restore the heuristics for old jobs | Rejected: three of their cases had no fix. |
| Add the lateness when an old plan is decoded | Rejected: stored ledger entries would change their meaning, and final windows would reopen. |
| Start at the update's boundary, as added queries do | Rejected: it follows the newest record, so the backlog of the upgrade's own downtime would still be lost. |
| Run the stored file through the whole planner | Rejected: it would also change the parser's rules, unasked. |

## Why a final window stays final

- The ledger's admitted time never decreases, and starts at the closing time.
- Each later manifest carries the plan's version, and partials carry their sender's. So no root publishes such a window under the old plan.
- The control state starts its final time there, so the input floor does not fall behind trimmed input.
- The result index learns of lateness only from its own records, so all gateways agree.
- A lower value keeps the revision machinery, and workers read late rows up to the highest value of any version.

Without lateness, the response to a one-pane batch expires while its pane is open. Its repeat would count again as late rows, so it gets 409 until that pane is final.
