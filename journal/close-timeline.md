# From a close to the subscriber

## Problem

Without a fault, the last result of a 10 s window arrived about 200 ms after its close was due.

## Timeline

`benchmarks/run gridwell --long-window 2m --warm-up 30s` at 2M readings/s, with all nodes and the generator on one 8-core VM, and temporary trace statements.
Combining was switched on for every second window of one run. Times are medians of the last event of each step, in ms after the window's end.

| step | separate partials, 8 windows | combined, 6 windows | CPU on the path, ms | estimated roofline, ms |
| --- | --- | --- | --- | --- |
| closing | 512 | 515 | | 3: one commit |
| closed | 522 | 520 | | 3 |
| manifests read | 528 | 527 | | 1 |
| 48 partitions sealed | 583 | 581 | 28 on each worker | 3: one pass over 1.5M keys |
| merged | 614 | 597 | 23 at the root; 4.4 if combined | 1: 60,000 rows |
| three results built | 639 | 631 | 13 to 17, and 3 for the scale hints | 1: 10,200 rows |
| folded by the gateways | 655 | 647 | | 5: an upload and a commit |
| written to the streams | 665 | 656 | | 2 |

Combining gains 17 ms at the merge, of which 9 reached the subscriber; so few windows cannot separate those two figures. The path is still about eight times its roofline.
The seal and the result's construction are the largest parts. Both run once in 10 s, and took two to three times the CPU in a recently started JVM.

On a shared 32-core machine at load 40, before combining, the last result came at 729 ms with Kafka and 694 ms with the block store (11 windows each).

## Combining

| option | verdict |
| --- | --- |
| A level of the tree for each worker | Not built. The tree would change with every move, and a standby's partial would fit nowhere. |
| Keep only the combination | Not built. It is useless once a standby has delivered one of its partitions. |
| **Keep the parts, and send their combination as the first attempt and the first hedge** | A merger refuses an overlap, and the parts follow at once. |

Partials wait while their worker is sealing, for at most 100 ms and 1 MiB. Approximate partials are not combined, because each is replaced by itself.
Hedges were at first sent as parts, and a trace showed an alternate root merging about 100 of them during its own takeover. That change was not measured by itself.

Not built: results of any size on the second thread, where one large result would delay every job's small ones; and scale hints after the results, worth at most 3 ms.

## Reads

Each API read appended a barrier to the control topic, which every node follows, and one to the results topic. The block store's offset query is linearizable, so it replaces both.
It is still a Raft entry. Only a barrier record expires results, so a gateway still appends one a minute. Kafka keeps the barriers. The gain was not measured.

## Under faults

The same VM type and rate, with `--long-window 20s --warm-up 30s` and the traces. The two runs are half an hour of other changes apart, so they do not compare any one.

| scenario | worst close, ms | worst acknowledgement, ms | worst result, ms | results within the target |
| --- | --- | --- | --- | --- |
| `stragglers` | 537, 521 | 144, 143 | 1,130, 1,174 | 17 and 17 of 18 within 1 s |
| `rack-loss-all-roles --losses 12` | 568, 665 | 454, 398 | 2,061, 2,244 | 8 and 8 of 12 within 1.2 s |

The first rack run also had two results just over the 2 s promise, as a rack restarted. In the slow cases that we traced, the last partial came 1.0 to 2.0 s after the window's end:
the workers needed 300 to 600 ms of CPU each and got about half a core.
Building six results then took up to 200 ms more. A new root is the least loaded worker, which was the coldest JVM in one of those cases.
