# Direct buffers from socket to socket

[The profile of a reading](per-reading-cost.md) put about 33 ns in zeroing and copying between the heap and sockets, and [removing one copy alone](copies-of-a-reading.md) had only moved its cache misses.

| change | reason |
| --- | --- |
| A handler supplies the memory of a message, and a sender learns when its parts are free. Direct parts of 4 KiB or more are not copied. | Stores keep frames off the heap, and a gateway builds one frame for all its sockets. |
| An Arrow body is read into a pooled direct buffer, and each part is hashed as it arrives. | It was zeroed, copied, and then hashed on another core. |
| A batch with a sequence is encoded on the prediction that it is accepted whole. | Its admission and commit take one call to the event loop. |
| Columns are gathered from typed views. | A `VarHandle` on a buffer that may be direct or on the heap took twice as long. |

## Profiles

`gridwell` on 8 pinned cores of a busy machine, in ns a reading, about a minute after the start. Each is one run. "After" also has the [brokers' changes](broker-cpu.md), and the changes were not measured apart.

| rate | | gateways | brokers | workers |
| --- | --- | --- | --- | --- |
| 2M/s | 592eae4a | 207 | 194 | 432 |
| 2M/s | after | 195 | 170 | 410 |
| 8M/s | 592eae4a, with higher compiler thresholds | 135 | 113 | 130 |
| 8M/s | after | 117 | 70 | 148 |

These differences are within the machine's noise, so they establish no gain. At 2M/s the compiler threads took 293 of about 850 ns, 225 of them in the six workers.
