# Compiler options that did not help

Small workers have [other options](small-worker-cpu.md), and no longer limit the optimizing compiler to the loops over rows.

## Problem

In a cluster's second minute at 2M readings/s, compilation is a third of all CPU, and most of that is in the workers. A worker's log showed 3,005 optimizing compilations of 2,576 methods in three minutes, with 329 deoptimizations.
No method took more than 2% of that time. Only [sharing a process](worker-threads.md) reduced it without a price.

## Options

Each variant ran in one or two nodes of a cluster, beside nodes with the launcher's options, on a quiet AMD VM unless stated. So each is one run, and the nodes' roles differ a little.

| variant | optimizing compiler | other threads, in the third minute | verdict |
| --- | --- | --- | --- |
| Only the loops over rows are optimized, as in a small worker | workers -60%, gateways -80% | workers +25%, gateways +45%, brokers +20% | It loses after a few minutes. |
| Half the inlining depth, and a third of the size | workers -40% | workers +15%, brokers -8% | It loses in the steady state. |
| No uncommon traps | workers -10% | workers +20% | |
| Less unrolling, and no safepoints in counted loops | unchanged | workers +20%, gateways unchanged | |
| The Parallel collector with compact headers | unchanged | unchanged | |
| Thresholds of 200 calls instead of 600 | +20% in workers and +80% in brokers before the load, and the same afterwards | unchanged | |
| Thresholds of 150 calls, on a busy Intel VM | +45% in workers and +90% in brokers before the load, and no less afterwards | unchanged | Lower thresholds only add methods. |
| The same, without optimizing class loading, reflection and the command line's parser | 1.3 to 1.9 s less before the load | unchanged | Too little for a list of the JDK's internal packages. |

We expected a lower threshold to end the compilation sooner. There is always a further set of rarer methods that reaches it.
