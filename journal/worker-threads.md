# Several workers in one process

A worker computes on one thread, so a machine ran a JVM for each core, and each compiled the same code. Compilation is a tenth to a third of a worker's CPU in its first minutes.

`worker --threads N` runs N workers in one JVM. Each is a member of the cluster with its own event loop, connections and Nth of the heap, so `core` and `worker` need no lock. They share the HTTP endpoint, whose metrics are sums.

| option | why not |
| --- | --- |
| One member with several threads | Placement, memory and hedging would all need a second level. |
| Shared connections | A message would cross threads, which [sockets on the event loop](sockets-on-the-event-loop.md) had removed. |
| One memory pool | It would need a lock, and one thread's job could suspend another's. |

The default stays 1, and `cluster start` does not use the option, because its transport ports are adjacent. A collection pauses all threads, and a crash takes all their partitions.
`WorkerThreadsIT` runs three threads. It has not been compared with a process for each core.
