# HTTP on Netty

## Problem

Helidon needed seven workarounds, most by reflection into private fields: its chunk decoder buffered whole chunks, its read buffers stayed linked, it read 8 KiB at a time,
it had no HEAD, no write or read timeout, and no way to see a client's close. It also answered HTTP/1.0, which nginx sends by default, with 505.

## Options

| option | outcome |
| --- | --- |
| Jetty or Javalin | Not tried. It would be a second network library, and the ingest path needs control of when a socket is read. |
| Netty with asynchronous handlers | Every route blocks on the node's event loop, so all would be rewritten. |
| **Netty's codec, and a virtual thread for each busy connection** | The routes keep their form. An idle connection has no thread. |

## Design

- A socket is read at most 8 KiB ahead of its handler, which reserves memory first. During a read, the socket's thread copies into the handler's array, and wakes it once.
- The minimum upload rate now covers every body. It counts checks, so a pause of the process is no stall of the client.
- A streamed response waits while two chunks are unsent. Chunks and the send buffer grow only as the client reads, [as before](subscribers.md).
- Without chunks, an orderly close would mark a truncated HTTP/1.0 response as complete, so that connection is reset.
- The JDK's gzip stream ignores a truncated second member, so bodies use the reader of [`ingest`](bugs/gzip-members.md).

Two behaviours changed. Chunk extensions and trailers are accepted. A request with `Expect: 100-continue` that is refused closes its connection, because the server cannot know whether its body follows.
