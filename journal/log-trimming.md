# Trimming the input gradually

## Problem

In `rack-loss` at 8M readings/s, a few windows closed 2.4 to 3.1 s late with no fault active, always
some seconds after a recovery. The slowest acknowledgement was 2.2 to 3.5 s.

## Wrong guesses

| guess | how it was ruled out |
| --- | --- |
| The checker's own JVM paused | Its GC log had one 18 ms pause in that interval. |
| The resumed workers' replay starved the brokers | The stall also came where no worker was replaying. |
| Deleting segments stalled every `fsync` on the file system | A probe that wrote and synced every 20 ms saw nothing over 150 ms. This seemed to clear trimming, and cost ten minutes. |

## Cause

A probe that printed free disk space beside the producers' watermark lag showed both together. When a
40-second window became exact, the three brokers freed 13 GB in 2.5 s, and ingest fell 3 to 4 s behind.
It happened after every long window, but delayed a result only when replay had moved the trim close
to the next window's end. What blocks inside the broker was not found.

## Options

| option | result |
| --- | --- |
| Trim at once | 3 of 72 results over 2 s, normal delay p99 3,127 ms |
| **Trim 2 s of event time each second**, with the brokers checking for deletable segments every 500 ms | 0 of 171 results over 2 s, p99 864 ms |

The machine was also quieter in the second run. The peak size of the log is unchanged, because the old
window shrinks twice as fast as the new one grows. A backfill is still trimmed at once: it has no delay
promise, and its event time may advance by years.
