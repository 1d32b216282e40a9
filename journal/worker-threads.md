# Several workers in one process

A worker computes on one thread, so a machine ran a JVM for each core, and each compiled the same code. Compilation is a tenth to a third of a worker's CPU in its first minutes.

`worker --threads N` runs N workers in one JVM. Each is a member of the cluster with its own event loop, connections and Nth of the heap, so `core` and `worker` need no lock. They share the HTTP endpoint, whose metrics are sums.

| option | why not |
| --- | --- |
| One member with several threads | Placement, memory and hedging would all need a second level. |
| Shared connections | A message would cross threads, which [sockets on the event loop](sockets-on-the-event-loop.md) had removed. |
| One memory pool | It would need a lock, and one thread's job could suspend another's. |

## Against a process for each core

`cluster start --worker-threads N` starts such processes, each in one rack. Two clusters ran side by side on 12 cores each of a quiet AMD VM, at 2M readings/s with 60 s windows. The figures are those of all six workers in one run, in ms of CPU a second.

| seconds into the load | 6 processes: compilers, other threads | 3 processes of 2 threads |
| --- | --- | --- |
| 0 to 30 | 700, 419 | 384, 297 |
| 60 to 90 | 245, 289 | 149, 248 |
| 150 to 180 | 113, 210 | 27, 187 |
| before the load, in seconds | 54, 52 | 35, 35 |
| resident memory, GB | 4.3 | 3.6 |

The six processes had different compiler options, none of which [changed the sum](compiler-options.md) by much.

`rack-loss --rate 4000000 --losses 4 --long-window 20s --warm-up 20s` ran twice with each, alternately, on 8 cores of a busy Intel VM. No run had a violation.

| | 6 processes | 3 processes of 2 threads |
| --- | --- | --- |
| slowest result after a loss, ms | 1,212, 830 | 738, 796 |
| time to the exact results, ms | 2,677, 1,983 | 1,595, 1,552 |
| workers' cores | 1.21, 1.02 | 0.86, 0.96 |

**Threads are cheaper, but the default stays 1.** `--workers N` has always started N processes that can be killed one by one, and scripts rely on their entries in `cluster.json`. The default cluster has one worker in each rack, so it has nothing to share.
A collection pauses all threads of a process, and a crash takes all their partitions, as the loss of their rack does.
