# The first windows of a new cluster

## Problem

At 2M readings/s, the first windows of a new cluster on 8 cores arrived after 3 to 15 s, against the promised 2 s.
**On a newly booted VM with 8 cores the first window still misses that.**

## Method

As in `pipeline-cpu.md`: 11 nodes and the generator on 8 cores, with the load starting at its full rate 5 s before a
window's end. Each row is one run. A cell is the delay of the close and of the result, in seconds.

| VM | options | window 1 | window 2 | window 3 |
| --- | --- | --- | --- | --- |
| new, 4 clusters | before | 7.7 / 10.9 | 7.6 / 10.0 | 5.0 / 6.0 |
| new, 4 clusters | Parallel collector, fixed young generation, less inlining | 3.7 / 5.2 | 0.5 / 1.4 | 0.6 / 1.4 |
| new, 4 clusters | G1, bounded young generation, less inlining | 5.5 / 7.8 | 4.5 / 6.1 | 0.7 / 1.6 |
| new, 4 clusters | the same, much less inlining, low C2 thresholds | 9.2 / 12.3 | 7.6 / 9.3 | 2.3 / 3.3 |
| new, 4 clusters | G1, bounded, less inlining, read buffers unlinked | 5.8 / 8.0 | 2.2 / 3.5 | 0.5 / 1.2 |
| new, 2 clusters | the same with high C2 thresholds (kept) | 3.9 / 5.1 | 0.5 / 1.4 | 0.5 / 1.5 |
| new, 2 clusters | the same with `G1ExpandByPercentOfAvailable=2` | 2.4 / 3.6 | 0.5 / 1.2 | 0.5 / 1.1 |
| used, 4 clusters | Serial collector, low thresholds | 0.6 / 2.0 | 0.5 / 1.0 | 0.5 / 0.9 |
| used, 4 clusters | Serial collector, high thresholds | 0.6 / 1.6 | 0.5 / 1.0 | 0.5 / 1.0 |
| used, 4 clusters | Serial collector, C1 only | 0.5 / 1.2 | 0.5 / 0.9 | 0.5 / 0.9 |

## What we learned

We blamed the compiler, and it is the smaller part. Every configuration was late on a new VM, the Serial collector
included (6.2 / 9.7), and none was once an earlier cluster had used the memory. On these VMs the first touch of a page is
a fault in the host, which costs 3.2 ns a byte against 0.06 for a page that the host has already backed. G1 made that worse by growing a gateway's heap from 0.1 to 4.3 GB in its
first 30 s. The brokers' page cache takes another 81 MB a second, which no option avoids.

The same faults had distorted our own benchmarks, whose JVM also runs the generator: `benchmarks/run formats` gave 2 to
4M Arrow rows a second with a growing heap, and 44 to 47M with a bounded one. `tools/run-module` now bounds it.

## Decisions

| decision | reason |
| --- | --- |
| The young generation is limited to 128 MB, and 256 MB in a gateway; gateways and brokers do not shrink their heaps | Fewer pages are touched. |
| Less inlining in every node | It halves the compiler's CPU. |
| Low C2 thresholds from 1.5 cores per node, and high ones below | High thresholds gave the earlier first window, and low ones the cheaper minutes that follow. |
| A worker runs its first job's plan over 20,000 synthetic rows, on another thread (`WarmUp`) | See below. |

The warm-up uses the job's own plan, so it compiles the right key types and costs an idle worker nothing. In a program
that closes one worker's share of three queries in a new JVM, the first close took 367, 374 and 328 ms of CPU without it,
and 157, 145 and 172 with it; a third close takes 56 to 74. The warm-up itself takes 0.6 s, so a worker with a heap under
512 MB skips it. It was added after the table above. With it, 12 cores that other work shared gave 0.7 / 1.9, then 0.5 / 1.2 in one
run, and a first delay of 6.5 s in another.

## What failed, or was not tried

- `AlwaysPreTouch` also touches every later expansion, inside the pause. A worker reached 11 GB, and results stopped
  after the first two.
- `G1ExpandByPercentOfAvailable` looked better in one run. It is an experimental option, and one run did not justify it.
- JDK 25's AOT cache was not tried. It needs a training run of a whole cluster in the build, and it stores classes and
  profiles, neither of which avoids a page fault.
- Gateways have no warm-up of parsing or rendering. On a used VM the first close was on time without one.
