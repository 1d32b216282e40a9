# A wall clock that is set back

## Problem

The first one-hour fault run (134 faults, at 6089166) had no wrong value, but 69 late results. Apart from the first two windows
of the cold cluster, they followed the two faults in which a gateway's clock ran an hour ahead and was then corrected. From then
on, every close took about 5.5 s, the time for which a close waits for a gateway that keeps writing but does not drain. One later
rack loss took 17 s. The simulation jumps clocks too, but it does not run Kafka's clients.

Our own timers are monotonic. Kafka's clients keep linger, backoff, metadata age and delivery deadlines in wall-clock time, so
the likely cause is a batch that was created before the step, and that neither lingered out nor timed out. That was inferred
from the pattern, not traced inside the client.

## First attempt: replace the clients

A node replaced all its log clients when its wall clock stepped back by 500 ms or more (removed in 27f20dd). A monotonic deadline on each append was
rejected, since it would leave the batch blocking its partition and the consumers' metadata stale. Three faults remained:

- In 15 steps of a gateway's clock the lasting stall did not return, but two windows just after a step took 2.2 and 2.5 s.
- `faults --once --seed 4` at c8ceac0 stopped at its fifth fault. One broker's clock had been an hour ahead, and was corrected. 47 s
  later the active controller was killed: the slowest acknowledgement took 26 s, and the topics were not fully replicated again within
  5 minutes. A broker's own fetchers use the same deadlines as its clients.
- The Kafka source and sink have clients of their own, which were not replaced.

A second one-hour run (139 faults, seed 3, at 765af43, before that attempt) had 33 late results, all in the 95 s between a step and
that gateway's restart.

## A clock that never steps

| option | verdict |
| --- | --- |
| Pass Kafka a `Time` | The broker's constructor takes one, but the clients' public constructors and the replica fetchers use `Time.SYSTEM`. |
| A broker restarts itself after a step | Not built. A correction of all clocks would restart all brokers at once. |
| A purely monotonic `Time.SYSTEM` | Not built. A process that starts with a wrong clock would keep it, and Kafka also compares this time with token expiries. |
| **Replace Kafka's `SystemTime` class by `SlewedTime`, which follows the wall clock at up to 5%** | Chosen. It covers every client and the broker, and replaces the first attempt. |

The replacement depends on the order of the class path, so a broker checks it at its start, and `SlewedTimeTest` in the build.

Seed 4 then completed all 40 faults. Its fifth had a slowest result of 2.2 s, and the topics were replicated 0.3 s after the restart.
The slowest result around a step of a gateway's clock was 0.74 s (six faults in three runs).

A job with a Kafka source and sink, whose gateway's clock ran 30 minutes ahead for 10 s, delivered every window within 1.0 s.
So did the old code: no client was in a backoff at the step, so this run does not show that the change was needed there.

## The log's clock is the median of three

Append times close windows, so they cannot be slewed: after a correction by an hour they would be wrong for 20 hours. At first
they were the broker's wall clock. Then a run set a broker's clock back by 2 minutes, and 10 s later that broker took back the ledger.
No window closed until the repair. That was 8.8 s, and would have been 20 s had it led from the start. The documentation had
excluded such clocks from the timing promise, but one machine should not stop all results.

| option | verdict |
| --- | --- |
| The ledger's fold accepts two gateways' clocks without the leader's | Not built. It changes a stored format, and fails with one gateway. |
| Fence a broker whose clock differs from its peers' | Not built. It would have to stay a follower, which Kafka's fencing cannot express. |
| **Each broker limits its clock to the range of its peers' clocks** | Chosen. The congestion probes already carry the times. |

Only a fast round trip counts as a reading, so a queued message cannot set the clock back. A peer that is down keeps its last offset
from the monotonic clock; that is harmless, because the median of three lies between any two. With fewer than three brokers
a broker uses its own clock.

`faults --seed 8 --duration 9m --max-fault-duration 50s --faults '(wrong-clock|slow-link):(broker|gateway)|kill:controller'`
set brokers' clocks back by an hour for 16 s, by 2 minutes for 14 s and by 5 s for 50 s. The slowest result took 0.84 s.
