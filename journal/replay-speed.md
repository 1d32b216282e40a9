# Replaying a five-minute window

## Problem

`rack-loss --long-window 5m --losses 3 --window-end-only --brokers 1` made its windows exact after 48, 54 and 88 s (4f78740), against a target of 60 s.
Each of the four survivors replays four partitions, or 200M readings, whose fold needs about 7 s.

## Cause

The default was two log partitions for each broker, so 24 of the job's 48 partitions shared one. A worker fetches a whole log partition to read any part of it.
The workers' logs name the partitions that each took over:

| loss | most log partitions on one survivor | it fetches | of which it needs | time to exact |
| --- | --- | --- | --- | --- |
| first | 1 | 16 GB | 2.7 GB | 48 s |
| second | 1 | 16 GB | 2.7 GB | 54 s |
| third | 2, because [placement had drifted](placement.md#measured) | 32 GB | 2.7 GB | 88 s |

The bytes are computed from 13.3 a reading. All three fit 300 to 360 MB/s. We had blamed the third on a build that ran beside it.

## Decision

The default is now at least one log partition for each worker, up to six. A single broker then takes as many appends as each of three replicating brokers
already does. Clusters with three or more brokers are unchanged.

The same command then took 18, 22 and 18 s (650fdb1, one run on a busy machine). That commit also lowers the compiler's priority, whose share was not measured.
A survivor still fetches twice the bytes that it needs.

Not tried: larger replay fetches, and a standby choice that keeps a takeover within one log partition at the expense of balance. Neither removes the unused bytes.
