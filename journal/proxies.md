# Behind a proxy with its defaults

nginx, unconfigured, replaces `Host`, speaks HTTP/1.0 to the gateway, and refuses bodies above 1 MiB. `ProxyIT` runs the real one.

## The body limit

`ingest` cuts batches at 4 MiB, and a batch's bytes are its identity, so they cannot simply shrink.

| option | verdict |
| --- | --- |
| Split a batch after a 413 | Wrong. If an earlier run committed it whole over another route, the halves count again. |
| Always cut at 768 KiB | Loads of earlier releases need their size anyway, and sorted history sends one batch at a time, so every load would need five times the round trips. |
| Compress | Not certain to fit. |
| Upload in parts | Gateways keep no state, and a proxy may send each part to another. |
| **Choose the size before the load begins, and make it part of the producer ID** | A load that the job or the progress file knows keeps its size. A new one sends blank lines of the full size as a probe. |

The Java producer's batches were full at 1 MiB, so they exceeded the limit by one record. They are now full at 960 KiB.

## The origin

A browser sends `Origin` with a module script and with a POST, and the gateway compared it with the replaced `Host`. Assets are public, so they are no longer checked.
A POST passes with `Sec-Fetch-Site: same-origin`, which no page can set. Browsers omit it over plain HTTP to another machine, so the editor then needs `Host` passed on.
