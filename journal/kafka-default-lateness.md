# A Kafka source allows 2 minutes of lateness by default

## Problem

With `allowed_lateness: 0s`, the estimate that closes a window also makes it final, and a Kafka producer never learns of a rejection. The reader therefore
[tracked fast clocks](bugs/fast-clocks-in-a-source.md), [deferred the first read after a pause](bugs/unknown-fast-clock-after-pause.md), and predicted the next message of a periodic sender.
Three tests were still expected to fail: a rare partition's delayed message and a backlog 3 s after a fast clock were rejected, and a periodic sender that stopped delayed all results by 10 minutes.

## Decision

A new job defaults to 2 minutes: Kafka's default `delivery.timeout.ms`, and twice what an accepted clock may be ahead. The three tests pass.
At first a running job kept `0s`, and so rejected more than before the upgrade. It now [gets the default too](lateness-update.md).

| heuristic | outcome | reason |
| --- | --- | --- |
| a periodic sender's schedule | deleted | Its delayed message revises the result. |
| the memory of fast clocks, pause detection, the deferred read | deleted | An accepted message is at most 1 minute ahead of the clock. |
| no close over messages that Kafka has and the reader has not read (`BacklogTimeLimit`) | kept | Without it, a few fast clocks would close a minute of nearly empty `exact` windows in every outage. |
| the median of a backlog | kept at first, and later replaced by [a scan](backlog-scan.md) | In history, a clock may be wrong by hours, which no lateness covers. |
| the wait for producers' retries | kept after an outage above half of the lateness | Lateness is measured in event time. When a longer outage ends, the watermark passes it at once. |

## Costs

- In the cases of the deleted heuristics, the first `exact` result is too low until its revision. A job that states `0s` rejects those messages.
- A periodic sender's message that is 2 to 10 minutes late is rejected. So is the part of a backlog that is over 2 minutes older than a message before it in its partition.
- Workers keep each window's state for 2 more minutes, and each window gets a second, final version.
- `POST /watermark` and `idle_timeout` close a backfill's last windows, but leave 2 minutes of them not final.

## The end of a backfill

A finished load [equals a paused one](bugs/idle-timeout-in-backfill.md), so only the user can tell. `source.kafka.end` stores a stop offset for each partition, and all windows become final
once they are committed. The offsets are fixed when the job starts. So a future time is refused, and a topic that is created later pauses the job: in both, the offsets would cut the load at an arbitrary point.

## Check

`benchmarks/run gridwell --source kafka --rate 20000 --meters 100000 --workers 3 --gateways 3 --long-window 20s --warm-up 20s` ran once with the default, on a busy machine.
It had no violation and no rejection in 3.3M readings, a p99 delay of 720 ms, and 739 ms when a worker and a gateway were killed.
