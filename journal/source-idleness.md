# When a source partition stops holding windows

## Problem

A partition was idle after 1 s without a message below its last stable offset, and then followed the clock. With the defaults:

| input | counted before | now |
| --- | --- | --- |
| 200 messages in transactions of 5 s | 81 | 200 |
| 36 messages; one partition commits 20 s after the other | 24 | 36 |
| 210,000 messages at 3,000/s; a 30 s pause, then the backlog in order | 165,000 | 210,000 |
| the same, with only one partition paused | | 210,000 |

Each figure is from one run. Before the pauses, windows closed 0.70 to 0.78 s after their end, of which 0.5 s is
`watermark_delay`, although one of the four partitions was empty.

## Options

Only the chosen ones and the one marked as built were implemented.

| question | option | outcome |
| --- | --- | --- |
| end of a partition | last stable offset | Hides an open transaction. |
| | **high watermark** | Chosen. The last stable offset only supplies the reason for the status. |
| which partitions wait | all, for 10 minutes | An empty partition would delay every result. |
| | those that are read at a high rate | A rare partition's history is read at once, and looks busy. |
| | those with a high rate by Kafka's timestamps | Producers may set them to the event time. |
| | **those with a high rate by event time, or by arrival at a running reader** | Chosen. The second covers a fast replay of sparse history. |
| time of an idle partition | the clock | Loses the backlog of a paused topic whose partitions are all rare. |
| | the topic's time 1 s ago, plus 1 s (built) | Its test lost 2 messages: the extra second exceeds the delay when one partition's backlog arrives first. |
| | **the topic's time, which waits 1 s after a read of delayed messages** | Chosen. It adds no delay to current messages. |
| silence | clock time since the last message | An outage of the reader or the brokers would use up the timeout. |
| | **observed time, stored in the checkpoint** | Chosen. An idle source writes one checkpoint a second. |

## Costs

- A finished load and a paused producer look the same, so the last windows wait for `idle_timeout`.
- A burst of 20 messages makes a partition busy. The rule prefers a late result to a lost message.
- A rare partition is not protected while others advance, nor if its backlog arrives over 1 s after theirs.
