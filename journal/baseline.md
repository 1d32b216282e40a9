# The baseline

Later versions are measured against commit `5b456c6`, the first on which the whole job was run end to end.

`benchmarks/run gridwell`: 9M meters, 2M readings/s as Arrow, 3 brokers, 2 gateways and 6 workers in 3 racks, on one
32-core AMD EPYC virtual machine. The two workers of one rack were killed 1 s before the end of a whole 5-minute window.
This is one run, and builds, other test clusters and seven microbenchmark JVMs shared the machine (load average about 100 at the loss), so the
delays and the CPU figure are probably worse than on an idle machine.

| figure | value |
| --- | --- |
| `readings_per_second` | 2,000,546 |
| `readings_per_cpu_second` | 765,913 (brokers 1.21 cores, gateways 0.60, workers 0.80) |
| `normal_delay_p99_ms` | 1,897 (median 821) |
| `recovery_delay_max_ms` | 2,675 |
| `time_to_exact_max_ms` | 27,834 |
| `unavailable_group_count` | 0 |
| acknowledgement p99 and maximum | 404 ms and 2,260 ms |
| log bytes and backup bytes per reading | 13.45 and 0.099 |
| `violation_count` | 1 |

The violation is one 10-second window that arrived after 2,001 ms, against the limit of 2,000, with no fault active.
All 120 versions of 117 windows, over 728M readings, had correct values and bounds. The three 5-minute results were
approximate first and exact later.

## Later commits against it

Medians of three alternating runs on an idle machine, with a long window of 1 minute and no warm-up, in readings per CPU-second:

| commit | its figure | the baseline beside it | gain |
| --- | --- | --- | --- |
| `a765488` | 968,132 | 626,665 | 1.54 |
| `8b64e3f` | 1,044,205 | 692,042 | 1.51 |
| `9588d4d` | 1,036,090 | 647,703 | 1.60 |
| `661ebaa` | 889,021 | 665,594 | 1.34 |
| `d82db23` | 979,832 | 656,024 | 1.49 |

The second gain is no larger, although the fold and the brokers' syncs became cheaper in between. At 2M readings/s most of the
CPU is requests, wake-ups and compilation, and the fold is 3% of it. The acknowledgement's p99 did fall, from a median of
158 ms to 128.

The last two commits share their hot path, so their difference is noise; the host delayed the CPUs more during the runs of `661ebaa`.
Whether the synced ranges or the compiler's lower priority cost a few percent against `9588d4d` was not separated.
