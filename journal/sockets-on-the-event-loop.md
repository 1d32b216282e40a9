# Sockets on the event loop

## Problem

Every message passed two threads on each side: the agent's and one of Netty's. At 2M readings/s the cluster made 8,700 thread wake-ups a
second, and the transport threads took about 200 ns a reading. In a fleet of 600 they were 46% of a worker.

## Design

`EventLoop` drives Netty's `ManualIoEventLoop` between the agent's steps. Only the chosen options were built.

| question | options | choice and reason |
| --- | --- | --- |
| Who owns the loop | Netty runs the agent as a task; or the agent's thread polls Netty | The second. Netty would swallow an agent's exception, and would decide the order of steps and timers. |
| Where a message is handled | Inside the read; or from the task queue after the poll | The queue, on the same thread. A failed write can then never re-enter a handler, and back pressure stays as it was. |
| A broker has two loops and one port | A port for each; a hop for Raft's messages; or moving the socket | The socket moves to its channel's loop after the handshake. No firewall rule changes. |
| When to write | At once; or after the step | After the step, one write for each connection. Heartbeats leave at once, or the rest of a long step would count as the peer's silence. |
| Timers | An `IdleStateHandler` for each connection; or one pass | One pass every 250 ms, which never wakes the thread by itself. |
| Keepalives | Every 2 s; or only after data | Only after data, and in one phase for each sender. They were a tenth of an idle worker in the fleet. |
| Netty's native epoll transport | | Not tried. It adds a native library, and the JDK's layers above the system calls are under 3% of a node. |

## What it costs

- A long step also delays the node's reads and keepalives. After 5 s the senders reconnect, as they do for a frozen process. They now
  announce that close, because the slow node would otherwise suspect every healthy peer.
- TLS and the copies are on the loop. A client's key generation is not: it runs on the thread that resolves the address.
- A connection reads up to 4 MB between two steps instead of 1 MB, if the heap has 1 GB. A flush writes at most 16 chunks to one peer.

## Gain

Two clusters side by side on one 8-core VM, as in [the pipeline's rooflines](pipeline-rooflines.md#method), on two VMs. Nanoseconds a reading:

| | before | after |
| --- | --- | --- |
| all nodes, without compilation | 672, 749 | 593, 611 |
| brokers' loops and transport | 165, 178 | 130, 137 |
| gateways' loops and transport | 89, 93 | 72, 75 |
| workers' loops and transport | 199, 223 | 164, 168 |
| wake-ups a second | 8,650, 8,680 | 5,610, 5,530 |

We expected the transport's 200 ns to halve. Most of it was copies and system calls, which only moved to another thread.

A heartbeat now runs no step of the agent, as in the simulation. That is in the last row of [the gains](pipeline-rooflines.md#gains).
