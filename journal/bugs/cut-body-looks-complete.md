# A cut download looked complete behind a proxy

**Found by** a model that tested the interfaces. Behind nginx, a gateway was stopped during a CSV download. The client got 200 and a complete body with 661,981 of 6,000,000 rows.

**Cause.** nginx speaks HTTP/1.0 to the gateway, where the connection's end ends a streamed body. Only a failed handler reset the connection; a shutdown or SIGKILL closed it in order.

**Fix.** `ServerResponse` sets `SO_LINGER` to 0 from the first byte of any such body until its last one is written. The kernel then resets the connection however the process ends. An error also skips TLS's close message.

**Test.** `NettyHttpServerTest.resetsConnectionOfIncompleteHttp10BodyAtShutdown`.
