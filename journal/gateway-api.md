# The gateway's operations are independent of HTTP

**Problem.** Authorization, memory reservations, barriers and error statuses were spread over Helidon's handlers. A second protocol, or another HTTP server, would have had to repeat them.
`runtime.http` also had import cycles with `node`, `ingest` and `sink`.

**Design.** `GatewayApi` has the operations on jobs, results and the cluster. Each takes a `Principal`, and fails with an `ErrorCode`, which an adapter maps to its protocol.
A read runs the adapter's callback while it holds the reservation, so an adapter cannot forget to reserve or to release. `ArchitectureTest` keeps Helidon out of `api`, `result` and `sink`.

| option | why not |
| --- | --- |
| Futures instead of blocking calls | Rendering and planning must stay off an I/O thread anyway, and a blocked write is the streams' flow control. A Netty adapter needs a virtual thread for each request. |
| The API in the `gateway` module | That module has no threads, and no planner. |
| Rights checked only in the API | HTTP must refuse a request before it reads the body, so `AccessFilter` checks the same `Principal` by path. |

**Not moved.** The routes of `runtime.ingest`, for records, watermarks, producers, loads, rejected records and a source's reset, still use Helidon's types and HTTP statuses.

**Changed behaviour.** The text of a 401 differs. A request with both a malformed parameter and an unknown job may get 400 where it got 404.
