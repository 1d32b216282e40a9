# Messages between nodes

## Problem

Heartbeats decide a takeover within a fraction of a second, while a backup may be hundreds of megabytes. A frozen peer
still accepts TCP connections, and then stops reading. None of the options below was benchmarked; they were decided by
reasoning, and `NettyTransportTest` checks the behavior.

## Decisions

- **One connection per peer, channel and direction**, opened at first use and closed after a minute without messages.
  Multiplexing one connection would save sockets, but a full socket buffer would then delay heartbeats, unless we
  wrote our own flow control. Bulk sends also have their own thread.
- **Messages are copied in 128 KB chunks**, and received straight into their final array. Netty's frame decoder would
  hold a second copy of the whole message, and its socket channel a third in direct memory.
- **Queues drop instead of blocking.** One connection may hold an eighth of the heap, and all together a quarter. A
  nearly empty queue always accepts, so frozen peers cannot use up the share of healthy ones. A receiver stops reading
  when its agent is 1 MB behind.
- **The receiver writes one byte a second**, and the sender reconnects after 5 s of silence. Otherwise a connection
  would sit in TCP's retransmission backoff long after a partition had healed. `TCP_USER_TIMEOUT` does the same, but
  needs Netty's native transport and does not notice a frozen process.
- **An idle close is announced**, so that it is not reported as a disconnect, which is evidence of a crash.
- **The port is any free one unless it is set.** The first version took the HTTP port plus one, which collides when two
  nodes are started by hand on consecutive ports. For the same reason a broker's other ports are 3 and 6 higher.

## Authentication

All nodes share one certificate from a private CA, whose key is discarded. A certificate per node would allow revoking
one machine, but adding a machine would need the CA's key, and every node may read and write the whole log anyway.
The JDK's `keytool` creates it, which avoids a cryptography library.
