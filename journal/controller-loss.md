# Losing a rack with the active controller

## Problem

`rack-loss-all-roles` at 8M readings/s took 8.5 s against a target of 6 s, and 600 workers took up to 13 s. We had blamed
Kafka's fencing and the [backlog](append-backlog.md). They explain about half. The rest was in Kafka's clients, and only a
frozen broker showed it: a killed one closes its connections.

## The election and the session added up

A new controller gives every broker a new session of 2 s, also the broker in the process that it has just replaced.

| option | verdict |
| --- | --- |
| A session of 1 s | It had fenced healthy brokers on busy machines ([kafka-log.md](kafka-log.md)). |
| Controllers on machines of their own | A rack may still hold both. |
| **The new controller fences its predecessor**, if that process's witness reports have also stopped for 800 ms | Chosen (`PredecessorFencer`). A broker that is fenced by mistake is unfenced by its next heartbeat. |

The broker is fenced 0.6 to 1.8 s after the loss. With this change alone, the slowest acknowledgement fell from 4.6 s to
2.7 s. After a freeze, the producer's request timeout of 2 s is now the limit.

## Clients that stayed with the frozen broker

The window then closed after 3 to 3.7 s, but its result often came 3 to 5.5 s later. A program with 24 sets of clients on
an idle cluster froze one broker and timed each call. The figures are for the slowest client, in two or three trials.

| call | cause | change | before | after |
| --- | --- | --- | --- | --- |
| A takeover's offset lookup, from the freeze | The admin client's metadata was up to 3 s old. Each call to the old leader waited 1 s, and they queue. | Refresh every 500 ms | 4.4 and 5.1 s | 1.9 to 2.5 s |
| A new consumer's first record, from its creation | It bootstrapped from the frozen broker. | Leave out the brokers that the admin client does not list | 2.1 s | 0.2 to 0.8 s |
| An existing consumer of one partition, from the freeze | See below. | Reconnect after 200 ms, retry metadata within 100 ms, poll every 250 ms | 8.0 s | 2.4 and 2.5 s |
| An append to one partition, from the freeze | The same | The same | 5.7 and 6.4 s | 2.6 and 3.6 s |
| A consumer created before the broker is fenced, from the freeze | The same | The same | 2.5 and 9.9 s | 3.3 and 5.1 s |

A client with no working connection sends its metadata request to whichever broker it is already connecting to. A frozen
process still accepts TCP connections. So the client reconnected to the old leader after 50 ms, its metadata request waited
for that connection, both timed out, and the cycle repeated until the reconnect backoff had outgrown the metadata backoff.
Earlier experiments had missed this because their clients used partitions on every broker. A worker uses one or two.

## A producer after a long pause

In one run a window closed 6.3 s late, several seconds after a gateway had resumed from a pause of 10 s. A batch had
expired during its first attempt. Kafka's producer marks the resulting sequence gap only for a batch that was being retried
(`Sender.failExpiredBatches`), so the broker refused the partition's next batch until that one had expired too.

`LogAppender` now replaces a producer after any expiry, and sends the appends that this aborts again. Turning idempotence off
would also work, since the log allows duplicates, but every failover would then repeat entries of the rejected list.

It is a race: two probes failed to reproduce it. A third blocked the producer's thread for 11 s, outside its `select`, with a
first attempt in flight to a frozen leader. The next append failed after 10 s in three trials without the change, and took
0.06 to 1.2 s in three with it.

`LogAppenderTest` checks the replacement with a mock producer. For the backoffs, `KafkaClientSettingsTest` checks only that the
metadata retry precedes the reconnect at every jitter; it does not freeze a broker.

## The runs

Four losses each, on 14 cores, except for the first two runs, which had two.

| changes so far | worst delay | slowest acknowledgement | violations |
| --- | --- | --- | --- |
| fencing | 5.5 s | 2.7 s | 0 |
| [one sync for each append](index-sync.md) | 3.4 s | 2.8 s | 0 |
| paced deletion, and the limit of bytes in flight | 9.3 s | 3.3 s | 6 |
| the producer's replacement | 7.6 s | 2.8 s | 0 |
| heaps that grow with live data | 7.8 s | 3.0 s | 0 |
| admin metadata, live bootstrap servers, a 2 GB initial heap | 6.7 s | 3.0 s | 0 |
| the reconnect backoff | 5.2 s | 3.2 s | 0 |
| b180e0b, three runs | 4.0, 2.9 and 4.1 s | 2.8, 2.8 and 4.1 s | 0 |

The 3.4 s was luck: whether a client loops depends on which broker leads its partition.
