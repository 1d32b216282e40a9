# A cut download looked complete behind a proxy

**Found by** a model that tested the interfaces. Behind nginx, a gateway was stopped during a CSV download. The client got 200 and a complete body with 661,981 of 6,000,000 rows.

**Cause.** nginx speaks HTTP/1.0 to the gateway, where the connection's end ends a streamed body. Only a failed handler reset the connection; a shutdown or SIGKILL closed it in order.

**Fix.** `ServerResponse` sets `SO_LINGER` to 0 from the first byte of any such body until its last one is written. The kernel then resets the connection however the process ends.

That passed its test, and the script still failed, because it uses TLS. nginx 1.22 logged nothing, and took the reset of a TLS connection for a clean end.

| option under TLS | verdict |
| --- | --- |
| Refuse large bodies in HTTP/1.0 | Breaks every proxy that has only `proxy_pass`. |
| Send a length | The result would be rendered twice, or stored. |
| **Send chunks, although the request is HTTP/1.0** | Chosen. nginx decodes them. It departs from RFC 9112 for a true HTTP/1.0 client, so plain connections keep the reset. |

**Tests.** `NettyHttpServerTest.resetsConnectionOfIncompleteHttp10BodyAtShutdown` and `sendsChunksToHttp10ProxyUnderTls`.
