# A wall clock that is set back

## Problem

The first one-hour fault run (134 faults, at 6089166) had no wrong value, but 69 late results. Apart from the first two windows
of the cold cluster, they followed the two faults in which a gateway's clock ran an hour ahead and was then corrected. From then
on, every close took about 5.5 s, the time for which a close waits for a gateway that keeps writing but does not drain. One later
rack loss took 17 s. The simulation jumps clocks too, but it does not run Kafka's clients.

Our own timers are monotonic. Kafka's clients keep linger, backoff, metadata age and delivery deadlines in wall-clock time, so
the likely cause is a batch that was created before the step, and that neither lingered out nor timed out. That was inferred
from the pattern, not traced inside the client.

## Options

| option | verdict |
| --- | --- |
| Give the clients a monotonic time source | Their public constructors take none. |
| A monotonic deadline on each append | It would fail the append, but leave the batch blocking its partition, and the consumers' metadata stale. |
| **Replace all of a node's clients when its wall clock steps back by 500 ms or more** | Chosen. Appends in flight fail as unknown, which every caller handles. |

The Kafka source and sink have clients of their own, which are not replaced.

## Result

`verification/run faults --faults wrong-clock:gateway --duration 150s --max-fault-duration 5s`, on cores shared with a build: 15
steps, three of them an hour ahead. The lasting stall did not return. Two windows just after a step took 2.2 and 2.5 s, which
still counts as 6 late results; whether the replaced clients or the busy machine caused that is not known.

A second one-hour run (139 faults, seed 3, at 765af43, before the fix) had 33 late results, all in the 95 s between such a step and
that gateway's restart. No one-hour run has been made with the fix.

## Open: the brokers

`faults --once --seed 4` at c8ceac0 stopped at its fifth fault. One broker's clock had been an hour ahead, and was corrected. A minute
later the active controller was killed: the slowest acknowledgement took 26 s, and the topics were not fully replicated again within
5 minutes. Values stayed right. A broker's own fetchers use the same wall-clock deadlines as its clients, which is the suspected cause.
A broker that restarts itself after a backward step would be the analogous fix.

A second one-hour run (139 faults, seed 3, at 765af43, before the fix) had 33 late results, all in the 95 s between such a step and
that gateway's restart. No one-hour run has been made with the fix.

## Open: the brokers

`faults --once --seed 4` at c8ceac0 stopped at its fifth fault. One broker's clock had been an hour ahead, and was corrected. 47 s
later the active controller was killed: the slowest acknowledgement took 26 s, and the topics were not fully replicated again within
5 minutes. Values stayed right. A broker's own fetchers use the same wall-clock deadlines as its clients, which is the suspected cause.
A broker that restarts itself after a backward step would be the analogous fix.
