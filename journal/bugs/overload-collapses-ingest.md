# An overloaded log gave 503s and half of its throughput

**Found by** a developer who raised the load beyond the limits of a small cluster, with 32 producers that ignore `Retry-After`.

## Cause and fix

A gateway accepted bodies until its memory was full. They waited longer than the clients' timeout and its own, and were sent and stored again.
Once a job's requests take 2 s, `BacklogLimiter` now admits only the bytes that the gateway completes in 2 s, and refuses the rest before their upload. `BacklogLimiterTest` shows it.

## Measurements

Each figure is one run of 40 s of overload. In every run, all values were right, no process ended, and a gateway with a 1 GB heap stayed under 1.3 GB.

| limit | | before | after |
| --- | --- | --- | --- |
| 4M readings/s into a shared disk that allows 0.6M | acknowledged, M/s | 0.29 | 0.54 |
| | refusals at the first gateway | 341 with 429, 244 with 503 | 18,952 with 429 |
| | a gateway's memory, MB | 1,257 | 911 |
| 8M readings/s into eight nodes on one core | acknowledged, M/s | 0.38 | 0.52 and 0.34 |
| | evictions | none | none, and one gateway |

In the first case before the fix, the 429s took 1.4 s each, and after it 1 ms. One to three of the checker's requests went unanswered in each run, with or without the fix.

**It does not help on the one core.** The workers' event loops took 26% of that core and Raft 17%, although little arrived. We suspect the polling before a close, which lasts for as long as a window is held.
Reading bodies, most of them refused, took 16%. With JVMs that were sized for eight cores, and without the fix, two gateways were evicted and the log had three elections.

The fleet of 600 workers, without the fix, levelled off at 31 to 33M readings/s. It answered 429, and no process ended.

The cost is two short critical sections for each request; it was not measured. A log whose every append takes over 2 s now gets at most 16 MiB, or one request for each core, from a job at a time.
