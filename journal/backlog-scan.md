# A Kafka source scans a backlog before it closes windows over it

## Problem

While a partition had unread messages, its time was the median event time of the last read. That is a guess about the unread messages. One read of wrong times,
or two loads of the same period, closed windows over messages that Kafka already had, and they were rejected as `late`. `SourceBacklogTest` showed it.

## Options

| option | outcome |
| --- | --- |
| a median over more messages | Another input defeats it. |
| hold all windows until the backlog is read | Exact, but the log must hold the whole backlog, and the first result comes last. |
| hold only after a jump in event time, and pause when the log is full | Meters that report every 15 minutes jump all the time, so an ordered backfill would pause at the limit of manifest entries. |
| fetch samples of the backlog | Still a guess. |
| **scan the backlog for its times** | Exact, in bounded memory. It parses a long backlog twice. |

None of the rejected options was built.

## Decision

A time counts once every message up to the partition's end *at that moment* has been read or scanned, and never exceeds the smallest scanned, unread time (`BacklogTimeLimit`, `UnreadTimes`).
The horizon must be finite, or a continuous producer would hold windows forever. Messages that reach Kafka later are the [proven case](proof-watermarks.md#wrong-times-in-a-backfill).

- A scan starts when the hold exceeds a minute of event time, or the log or the result index is nearly full. A backlog of one more read needs none.
- A live job that falls behind is limited by the clock time up to which it has read everything, so it scans only the backlog of an outage. Otherwise an overload would halve its capacity.
- Messages that are late already hold nothing. `POST /watermark` makes a holding message late, and the scan starts again.
- A scan that fails is no error. The reader goes on with its windows held, and reports the cause when it gets there.

## Costs

- A backfill fetches and parses its messages twice, and has its first result after the scan. A new reader of a partition scans the rest again.
- One very old message at the end of a backlog holds every window until it is read. If the log fills first, the source pauses with `log_full`, until the limit is raised or a watermark is forced.

## Offsets before Kafka 0.11

The gap check skipped these formats, because a compressed message set has only its last offset in the header. `BatchRange` decompresses the set, within the size limit of the decoder,
and derives the first offset from the checksummed distances. All formats now pass the same check.

## A scan that rarely started

A new scan cursor took its own creation time as its earliest fetch. That was after the session's clock reading, so the reader fetched instead, and moved the offset for which the next cursor was created.
Of 20 runs of `scansABacklogInsteadOfPassingItsUnreadMessages`, 6 never scanned and 12 started late. No window closed early, but the reader stored the backlog that the scan should keep out of the log.
The test's failures were twice blamed on the test. The cursor now inherits the reader's time, and the test allows 5,000 messages before the scan instead of 30,000.
