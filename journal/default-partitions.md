# Fewer default partitions among many jobs

## Problem

200 small jobs on five cores had a [median delay above 2 s](job-deadlines.md#on-five-cores). Each job had 48 partitions, and each partition is sealed, encoded, planned and reported by itself.
A worker's profile was flat otherwise: the passes over all jobs at each wake-up were about a tenth.

## Options

200 jobs of three queries and 100 rows/s, on three workers with C1 only. All nodes and clients shared five cores of a busy AMD VM. Each row is one run of 30 s, half an hour apart and on different commits, and every result was checked.

| partitions | delay, s: median, p99 | results over 2 s, of 1,800 | cores: workers, gateways, brokers |
| --- | --- | --- | --- |
| 48 for each job | 2.5, 5.5 | 1,231 | 1.57, 1.24, 1.23 |
| 48 for the first 16 jobs, then 6 (kept) | 1.6, 3.6 | 470 | 0.92, 1.20, 1.18 |

| option | why not |
| --- | --- |
| 6 for every job | The first job is often the large one, and 9M keys in 6 partitions make a worker's steps too long. |
| A limit on the partitions of each worker | One job with thousands of partitions would shrink the second job. |
| Grow a job's partitions by its load | That is a new feature. An update already multiplies them. |

A large job that is submitted after 16 others must now set `source.partitions`. A file that sets `log_partitions` keeps the old default, because it could otherwise become invalid.
`ExamplesTest` has the cases.

**A quarter of the results still miss 2 s.** Gateways and brokers take half of the five cores, for each job's ledger and timers.
