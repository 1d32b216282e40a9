# Aligned timers, and an idle worker

## Problem

A small worker should take 15 ms of CPU a second, and took 38. **The target is still missed.**
It wakes about 60 times a second, and each wake-up takes about 0.4 ms, because its code and data have left the caches. No method has more than 5% of the profile.

| work, with everything compiled | ms a second |
| --- | --- |
| reading sockets, with TLS and the wait | 9.8 |
| the job's tasks and timers | 5.6, of which rows and closes are 1.5 |
| sending heartbeats, probes and their responses | 3.3 |
| the control topic, the log client, and the rest | 3.8 |

## Options

15 workers with `-Xmx96m` and TLS, at 3,300 readings/s each, on 8 cores of a busy Intel VM, 90 to 120 s into the load. Variants of the JVM options ran side by side, on three to five workers each, and their figures omit the compiler's 4 to 10 ms.

| variant | ms a second | resident, MB | verdict |
| --- | --- | --- | --- |
| before | 26 to 29 | 172 to 177 | |
| methods leave their profiled form after 200 calls instead of 5,000 | 24 to 26 | 187 to 196 | Not kept. It only brings forward what happens within minutes, and adds 2.7 s of CPU to the start. |
| the same with huge pages | 20 to 22 | 192 to 202 | Huge pages are kept. A second run gave 25 against 28. |

## Aligned heartbeats and probes

Each peer was probed on its own schedule, so each request and each response woke a worker by itself. They are now sent at multiples of their interval, and a probe replaces a heartbeat to the same peer.
A node's monotonic clock starts in phase with the wall clock, so all nodes have the same multiples. Wrong wall clocks only lose the gain, and no interval became longer.

Wake-ups fell from 63 to 53 a second. The CPU gain is about a tenth, and uncertain: the runs were not simultaneous, and in the second the workers took 15% more, while the unchanged gateways took 27% more.

Aligning the status reports too was tried and left out, as it was not timed by itself.

## What remains

A step of a quiet job every 400 ms instead of 100, and pushes of input at the same multiples, would remove about 15 more wake-ups a second. One connection for all channels to a peer would halve the state that a wake-up touches. Neither was built.
