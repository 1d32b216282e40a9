# Large messages of many peers exhausted a node's heap

**Found by** a review of the memory limits, and then reproduced in a test.

**Symptom.** 200 connections each sent one message of 2 MiB to a process with a heap of 72 MB. It exited with `OutOfMemoryError`.

**Cause.** `InboundConnection` allocated a message as soon as its length arrived, and limited the unhandled bytes only for each connection.

**Fix.** A connection reserves each message in the node's `ReceiveBudget`, an eighth of the heap, before it allocates it. Without a grant it stops reading, and still writes keepalives.

| rule | why |
| --- | --- |
| A message is reserved whole. | Half-received messages cannot fill the budget and wait for each other. |
| Each channel has one FIFO queue for messages up to 16 KiB, and one for larger ones. A queue that holds under 1/16 of the budget is always granted its next message. | Heartbeats never wait for backups, one blocked agent does not stop another, and a message may exceed the budget. |
| An incomplete message whose peer is silent for 1 s is discarded if another waits in its queue. | A frozen peer would hold its reservation for 2 minutes. The transport may lose messages; closing the connection instead would be reported to the peer as this node's crash. |
| While any connection waits, reads end at most 8 KiB after the current message. | A waiting connection keeps its last read buffer, of up to 256 KiB of direct memory. |

**Rejected option.** A minimum rate for a granted message. If the receiver's own link is the slow one, every message would be discarded.

**Test.** `ManySendersTest`. Four of its seven cases failed before the fix; the others check the order and the release of reservations.

**Cost.** A lock for each message, which was not measured. Once the budget is full, a slow peer delays the large messages of its channel until its own is complete, and a frozen one by about 1 s.
The bound is the budget plus, for each queue in use, 1/16 of it and one message. One message may still take half of the heap.
