# A slow reader's link filled with duplicates

**Found by** a run of 25 brokers and 60 workers. One worker machine lost half its CPU for a minute. Five minutes later its workers still received at the link's full speed, and aggregated nothing.
One broker held 650 MB in its send queue for one of them.

**Cause.** A cursor replaces a source whose entries are 60 ms to 1 s overdue. When the reader itself is the limit, every source is that late.
Each change granted another 16 MB, the new source sent what the old one had queued, and a queued push cannot be withdrawn. So the delay grew with each change.

| option | verdict |
| --- | --- |
| A store starts no push while 4 MB wait for that connection | Built. It bounds the broker's memory, and a closed cursor costs at most that and the sockets' buffers. Alone, it does not end the duplicates. |
| Never replace a store that delivers anything | A store with a slow link would keep its readers. The reader cannot tell that from its own slow link, except by trying. |
| Measure the queueing delay with timestamps | The same ambiguity. |
| The timeouts double as duplicates arrive, and fall as eight times as many new bytes do | Built (`CongestionMonitor`). Duplicates prove that a change was premature. A silent store sends none, so failover is unchanged. |

A first version tolerated one window of duplicates, and doubled at each quarter. At 2 MB/s it wasted the link for 30 s. It now tolerates 1 MB, and doubles at each 256 KB.
In the simulation, a reader then took 6 to 9 s to drain the duplicates of a 15 s slowdown, and got 96% of its link as new bytes from then on.

The longer timeouts apply only to a store that has answered within 500 ms. So a congested reader leaves a frozen store after that time, instead of 60 ms.

The 650 MB also exceeded ZGC's soft limit of 512 MB, so the collector ran continuously. That limit is gone.

On real processes, three `slow-link:worker` faults at 400,000 readings/s each recovered, with every value right. That run, on an overloaded machine, had 18 `NORMAL_DELAY` violations.
Those that it printed came before the first fault, or 10 s after its recovery, and were not traced. The old code did not run beside it.

**Tests.** `SlowReaderTest`, on a simulated link with FIFO connections.

A later run on eight reserved cores had eight such faults at the same rate, and no violation. The p99 without a fault was 730 ms, and the worst delay during one was 5.9 s.
