# The first windows of a new cluster

## Problem

At 2M readings/s, the first windows of a new cluster on 8 cores arrived after 3 to 15 s, against the promised 2 s.
A first round of JVM options brought that to 5 s, and [a second round](#second-round) to between 1.6 and 2.6 s.
[A temporary job](#a-warm-up-job) before `cluster start` returns brought it to between 0.9 and 1.2 s. **With TLS, 11 nodes on 4 cores can still miss the promise.**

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

The warm-up then used the job's own plan, so that it compiled the right key types and cost an idle worker nothing. In a program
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

## Warming the lossy path

The first approximate ranking after a takeover took 130 to 240 ms to build, against 40 ms for an exact one. `WarmUp` therefore
runs each query twice: exactly, and through a lossy backup. Its gain was not measured by itself.

## Second round

`benchmarks/run cold-start` starts new clusters one after another. We sampled each thread's CPU and each process's resident memory
every second, with the logs of the collector, the compiler and the class loader.

### Where the time went

| cause | evidence |
| --- | --- |
| Page faults, on every start | "New VM" and "used VM" were the wrong explanation. The VM's balloon returns any page that has been free for about 2 s to the host: touching 512 MB cost 3.2, 0.1, 3.1 and 0.1 ns a byte, with a pause of 4 s before the third run. In late runs the gateways spent 1 to 2 cores in the kernel. |
| G1 moves the young generation | It takes young regions from the top of the heap, so each expansion makes all of them new pages. With a heap far below its maximum, pauses of 1% of the time expand it. A gateway went from 144 to 2,256 MB in 5 s, and the backlog from each stall caused the next expansion. |
| The workers' warm-up | It began when the job arrived, and with its compilation took about 5 cores for 3 s, just as the load began. |
| The gateways' first requests | 1.5 s from the first request to its commit, of which 0.2 s parsing and 0.3 s encoding. |
| The first close itself | Each worker needs about 0.3 s of CPU, and the root 0.5 s. On 8 cores their event loops spend half of that second in the run queue. |
| Not class loading | A worker loads about 40 classes at its first close. |

### What each change gained

The first result in seconds, one value for each cluster, on 8 cores at 2M readings/s. Builds and tests ran on the same cores, so
differences below 0.5 s mean little. Except in the first row, the benchmark's own JVM has a touched heap: its faults delay the producers.

| change | load 5 s before the end | load 2 s before the end |
| --- | --- | --- |
| none | 4.5, 1.6, 6.9 | |
| none, with the benchmark's heap touched | 4.4, 1.9 | |
| larger initial heaps and `GCTimeRatio=1` | 1.7, 5.1 | |
| the same with a fixed young generation, touched at start (kept) | 1.9, 1.9, 1.6, 1.5, 2.1 | 1.5, 3.2 |
| plus the gateway's warm-up, and the whole initial heap touched (kept) | | 4.0, 2.7, 2.1, 3.2 |
| plus the workers' warm-up before readiness (kept) | | 2.2, 1.7, 2.0, 1.7; later 4.6, 2.2, 3.1 |
| plus a warm-up with 4 times the rows and skewed values | | 2.0, 1.9, 1.6, 3.2 |
| the fourth row with a class archive | 1.7, 1.4, 1.5 | |

In the fifth to seventh rows the long window was 20 s,
so about half of the first closes had six queries instead of three. The fifth row shows no gain in the first result, because the workers' warm-up
still took the cores. The slowest acknowledgement fell from 1.2 to 2.0 s (fourth row) to 1.0 to 1.6 s (fifth) and 0.5 to 0.7 s (sixth, first series).

On cores that ran nothing else, three clusters of each commit in a row:

| commit | 8 cores | 14 cores |
| --- | --- | --- |
| `9d824bf`, before | 2.0, 9.4, 7.8 | |
| `9bc33c2`, after | 2.0, 2.2, 1.6 | 1.2, 1.0, 0.9 |
| the same with the compiler threads at nice 15 | 2.0, 1.8, 1.6, 1.5 | |

The price is about 1.5 s more until a cluster on 8 cores is ready, and an idle worker of 500 MB.

### Decisions

| decision | reason |
| --- | --- |
| `InitialHeap` allocates garbage until the initial heap is touched | `AlwaysPreTouch` fails as described above. G1 puts one large array into old regions, and frees it at the next young collection without a marking cycle. |
| `GCTimeRatio=1` with `MinHeapFreeRatio=60` | The young generation is fixed, so a larger heap shortens no pause. The second option keeps the live data below the marking threshold. |
| `/readyz` waits for the warm-ups | `cluster start` and a load balancer then send nothing to a cold node. |
| A worker warms up on a stored plan with integer keys | No job exists yet, and planning one would load Calcite into every worker. A job with text keys warms that code by itself. |

### Not kept

- **A class archive** (static CDS, 11,577 classes) starts the cluster in 8.4 s instead of 11 to 12, and may gain 0.3 s on the first result. It
  adds 18 s to every build and 110 MB, needs a checked-in class list, and is valid only for the JDK that wrote it, so a release archive could not hold it.
  An archive written at exit is no option, because `cluster stop` kills.
- **The larger warm-up** added 3 s to the start for no gain that the noise would show. Most compilations at the first close are of loops that
  the warm-up runs too briefly, or follow branches that it never takes.
- **Compiler threads at a low priority** (`ThreadPriorityPolicy=1`) gained about 0.2 s, which four runs cannot tell from noise. The option
  warns without root, and could starve the compiler on a saturated machine. It is the first thing to measure again.

## Four cores

The [release check](release-check.md) ran 11 nodes and the checker on 4 cores at 50,000 readings/s, and the first results took up to 15.3 s.
Each run below is that test up to its first fault, with the log in memory, on 4 cores of a busy 32-core VM. The maximum heap was 768 MB for workers
and 1 GB for the other nodes.

```sh
taskset -c 0-3 verification/run faults --once --duration 1s --seed 80127 --data-dir /dev/shm
```

### Where the CPU went

Cores used during 15 s just after the load began, before the change, in one run. No core was idle.

| brokers | workers | gateways | the nodes' C1 | the nodes' C2 | the nodes' collectors | the checker's JVM |
| --- | --- | --- | --- | --- | --- | --- |
| 1.14 | 0.79 | 0.63 | 0.47 | 0.37 | 0.04 | 0.43 |

We suspected C2 and the checker, and each was only a tenth. Most of the CPU serves requests: the cluster makes about 210 replicated appends
a second even at this rate, and a broker's profile has no dominant method. That code starts in the interpreter, and then
runs with profiling until it reaches the high C2 thresholds.

### What each change gained

The slowest result outside a fault, in seconds, one value for each run. A window that is still late when the fault begins also waits for the recovery,
which explains the largest values.

| options | slowest result | violations |
| --- | --- | --- |
| before | 15.2, 19.5, 18.7 | 6, 35, 9 |
| C1 only | 4.4 | 14 |
| C1 only, after 32 calls instead of 256 | 2.9 | 9 |
| the same with the Serial collector | 2.4 | 3 |
| C1 only, after 8 calls, with less inlining (kept) | 2.7, 1.7, 2.9, 2.4 | 6, 0, 3, 3 |
| the same, but gateways keep C2 | 3.1 | 3 |

The first and the kept row alternated. The lower thresholds and the inlining limits of the kept row were not measured separately.
One run before the change also broke the 15 s limit for recovery. The first window could still miss the promise.

### Cost in throughput

An unpaced Arrow backfill into a new default cluster of 8 nodes, with the generator on the same 4 cores. The figures are acknowledged readings; no oracle checked the results.

```sh
ridethrough generate --url URLS --meters 900000 --rate 1000000 --start-time 2026-01-01T00:00:00Z
```

| options | M readings/s in each 10 s |
| --- | --- |
| C1 only, after 8 calls | 1.25, 1.89 |
| before | 0.32, 0.70, 0.91, 1.46 |
| before | 0.29, 0.68, 1.00, 1.27, 1.51, 1.84, 1.31, 1.24, 1.83, 1.58 |
| kept | 1.32, 2.00, 2.18, 2.08 |

We expected a loss, but C2 had not caught up after 100 s. Longer runs and text formats were not measured, and C2 may well be faster there.

### Decisions

| decision | reason |
| --- | --- |
| The kept options apply on at most 4 cores, from 2 nodes per core | That includes the default cluster on 4 cores, and no machine size with published figures. |
| A cluster with TLS keeps C2, and so its slow start | C1 has no AES intrinsics ([fleet](fleet.md)). |
| G1 stays | One run does not justify the Serial collector, whose full collections grow with a worker's state. |

Not tried here: compiler threads at a low priority, which would keep code in the interpreter for longer, and a temporary job that warms the brokers before
`cluster start` returns.

## A warm-up job

The nodes' own warm-ups never reached the brokers, the Kafka clients, the ledger, the transport or HTTP. `cluster start` now runs a job through
all of them (`ClusterWarmUp`). The alternating runs are in [the figures of 0.1.0](first-release-figures.md#cold-start). The VM's load varied, and the miss of 2.9 s on
4 cores did not recur even without the job (1.2 to 1.8 s in six runs). The misses on 6 and 8 cores did.

### Timeline

Milliseconds after the window's end at which the last partition or query passed each step, from temporary log statements. One run for each setting,
at 2M readings/s on 8 cores.

| window | close | seal read | partials built | merged | result built | durable | received |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first, without the job | 543 | 1,176 | 1,205 | 1,398 | 1,480 | 1,529 | 1,672 |
| second, without the job | 528 | 1,021 | 1,034 | 1,194 | 1,268 | 1,314 | 1,363 |
| first, with the job | 529 | 731 | 738 | 768 | 833 | 862 | 880 |

Every step after the close is slower when cold, so we did not look for one-time work to remove. A worker closes its partitions one after another, so "seal read"
includes the partials of the earlier ones. At 50,000 readings/s on 6 cores the close itself came after 1.2 to 1.5 s, and with the job after 0.5 to 0.6 s.

### The job's size

One run each. The first result is that of `cold-start`.

| windows | readings/s for each worker | batch interval (ms) | duration (s) | first result (s) |
| --- | --- | --- | --- | --- |
| 16 | 25,000 | 100 | 10.8 | 1.02 |
| 8 | 12,500 | 100 | 6.7 | 1.11 |
| 8 (kept) | 25,000 | 200 | 6.4 | 0.88 |

### Other effects

- A new worker's long failure timeout ends 15 s after its first assignment, which is now the warm-up's. The pause of a rack's workers in the `faults` run
  delayed results by 0.9 to 1.4 s with the job, and by 1.2 to 9.5 s without it (seven runs each).
- With 36 workers of 96 MB on 8 cores, at 50,000 readings/s, the first result took 1.5 s instead of 6.3 s (one run each).
- On 2 cores the start takes about 30 s plus 16 to 25 s for the job (five runs). With 48 workers on 8 cores it takes 51 s plus 28 s. One such start of each kind
  counted a false suspicion, and all nodes were active at its end. The logs of two other starts on 2 cores show a gateway silent for 0.5 s as the job begins.
- After a SIGKILL of `cluster start`, the job list was empty, and the topics were gone after 89 s.
- With the workers' compiler at a low priority (`650fdb1`), the first result took 0.72 and 0.84 s on 4 cores, 0.68 s on 6, and 1.00 and 1.16 s on 8.

### TLS on four cores

11 nodes at 50,000 readings/s, with `verification/run check --submit --duration 12s`. The slowest result in seconds, one value for each run. The first series
omitted `--start-time`, so the checker's own start counted as delay and caused a backlog. Its rows compare only with each other.

| series | setting | slowest result |
| --- | --- | --- |
| first | no job | 16.0, 20.9, 31.5 |
| first | the job, ended after 15 s | 7.4, 12.7, 20.1 |
| first | the same with low compilation thresholds for `com.sun.crypto.provider` | 11.3 |
| first | the 15 s job with early C1 only | 5.6 |
| first | the 15 s job with early C1 without profiles, and C2 only for the small workers' directives | 4.9 |
| first | the same with low thresholds for `com.sun.crypto.provider` | 3.7 |
| first | the same with a second job | 2.8, 2.6 |
| first | default options, and four jobs of at most 15 s | 1.2 |
| second | no job | 13.3 |
| second | the job with a timeout of 35 s (kept) | 4.1 and 7.9 after the timeout, 1.1 without it |

The compiler options were not kept. None met the promise, and their cost in the steady state was not measured. They are the next thing to try, with the longer timeout.

### Decisions

| decision | reason |
| --- | --- |
| The launcher sends an ordinary job over HTTP | It runs the real path in every role, and only the launcher knows that all nodes are ready. `cluster join` returns before the other machines start, so it has a separate command. |
| The event times are a few seconds old | The job is live, so it writes backups, and no window waits for the clock. |
| A fixed amount of work, with a timeout | A fixed duration would warm the slowest machines least. |
| No warm-up if the cluster has a job | The load saturates the cores, and would delay that job's results. |
| A name prefix marks the job | No stored format changes. |
| `demo` has no warm-up | Its first result is on time even on 2 cores: 1.6, 1.4 and 1.8 s. |
| Only two integration tests run it | No integration test checks the delay of a first result. |
