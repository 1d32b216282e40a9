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

## The trim was not gradual

Acknowledgements still had a p99 of 585 ms at 8M readings/s, and `surge` twice closed a window late with no fault. The disk's
discard counter, printed each second beside the acknowledgements, showed two kinds of burst:

- A block's timestamp is its pane's start, so steps of 2 s trim nothing four times and then a whole pane: 3 GB on three
  brokers. In steady state, every second with an acknowledgement above 300 ms had such a burst.
- Kafka frees a deleted topic all at once, and 60 s after its deletion. `surge` deletes a job before each mode, so this hit
  the next one. A user who deletes a job would delay the others in the same way.

This file system discards blocks as it frees them, at about 3 GB/s, and a write waits behind each discard. So 30 GB would hold the
disk for 10 s. That fits the late windows, but the two runs had no such trace, so it is not proven for them.

| option | verdict |
| --- | --- |
| Trim by offsets instead of timestamps | Does not cover a deleted job or a backfill. |
| Fewer background threads in Kafka | One discard after another still occupies the disk. |
| Truncate the files ourselves | Modifies files that Kafka still has open. |
| **Open each segment that Kafka has renamed for deletion, and close one every 100 ms** | Chosen (`DeletionPacer`). If the broker dies, the space is freed at once. |

A broker now frees 320 MB/s, and faster only while it holds more than the disk has free. At 8M readings/s the slowest
acknowledgement outside faults fell from 559 ms (`rack-loss-all-roles`) to 217 ms (`gridwell`), in one run each, and a `surge`
had none above 252 ms. The trimmer's steps stay, for brokers that we do not launch.
