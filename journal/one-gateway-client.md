# One gateway client

The Java client and the generator each had a `GatewayPool`, with its own retries, backoff and TLS setup. The benchmarks
and fault tests therefore measured a client that no user has, and better hedging would have had to be written twice.

| | Java client | generator |
| --- | --- | --- |
| frozen gateway | next one after 4 s | a second attempt after 1 s, while the first stays open |
| choice of gateway | random, then whichever worked last | by producer index; returns to it after a probe |
| 429 | waits for `Retry-After` | backs off 20 to 500 ms |
| no producer headers | not offered | one attempt with an unknown outcome |

| option | verdict |
| --- | --- |
| The generator takes the client as it was | A frozen gateway would cost 4 s instead of 1 s, and a restarted one would get no load again. That weakens the fault tests. |
| The client takes the generator's policy | Hedging after 1 s uploads every batch twice on a slow link, where [extra uploads already multiplied the time by five](java-client.md#batches-in-flight). |
| One mechanism, with the two differences as options (chosen) | `setHedgeDelay` and `setMaxRetryAfter`. Every client now returns to its preferred gateway. |

These verdicts are reasoning; none was measured anew. Hedging can become the default once it has a budget.

A probe starts on the path of a request, not on a thread, because the client runs on Java 17 and has no `close`.

Changes to the generator's traffic:

- A retry carries the watermark of its first attempt, which is never too late a time.
- A refused connection no longer counts as an unknown attempt, so the checker excuses fewer rejected rows.
- It backs off once for each round over the gateways, for up to 1 s.
- An untrusted certificate ends it with an error instead of endless retries, and it sends no token over plain HTTP off loopback.
