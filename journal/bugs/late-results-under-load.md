# Late results under load

**Found by** benchmarks, whose misses nobody had traced. A developer ran each case three times or more, at b758a8e or shortly before. **Nothing was fixed**: no trace showed a needless wait.

A temporary script followed the result streams, and sampled `/proc/stat`, `/proc/diskstats` and the nodes' `schedstat` twice a second.
Runs on 8 or 16 cores shared a 32-core AMD EPYC VM with two or three of the others. In the first run of `trade`, `surge`, the large window and the ranking there, the VM's CPUs waited 541 s for the host,
against 1 and 8 s in the next two. Runs on 4 cores were on a busy Intel Xeon VM. Those without a `benchmarks/run` command used `ridethrough generate`, and no oracle checked their values.

## A second loss in a surge

`surge --modes adaptive --long-window 90s --warm-up 20s` on 16 cores. The second row has one change: `BackupCap.exemptsBytes` ignores the surge.

| keys for a new standby | worst delay, s | peak backup traffic, % of the log's |
| --- | --- | --- |
| within the cap (kept) | 5.2, 4.4, 4.7 | 9.7, 9.3, 9.0 |
| exempt | 5.5, 0.72, 0.86 | 26, 41, 43 |

The run with 5.5 s waited for the host, and had three `NORMAL_DELAY` violations.
After the first loss, the cap holds back the keys that a new standby needs for any backup, so the second loss is recovered from the log.
[An earlier entry](recovery-stalls.md) credited the hedge alone with the gain from 5 s to 1 s, but it needs the exemption too.
The cap stays: it is a documented limit, and the delay is within the promised 15 s. No cap between the two was tried.

`SurgeBackupTest.servesResultWithinTwoSecondsAfterSecondLossInSurge` is expected to fail. It passes with the exemption, and so does the same case without a surge.

## Cases that repeated

| case | cores | worst delay, s | trace |
| --- | --- | --- | --- |
| `rack-loss-all-roles --rate 24000000 --workers 12 --long-window 20s --warm-up 20s --losses 1`, on disk | 32 | 34, 31 and 28, and growing | The closes were late, from the first or second window on. About 19 cores were idle. The disk was 83 to 85% busy, with 9 or 10 requests queued, and wrote 530 to 630 MB/s of the 1,000 needed. |
| a sum by 2M meters, three 10 s windows, 600,000 readings/s, three workers with `-Xmx6g` | 8 | 16.9, 13.2, 11.4 | Closes took 0.5 s. The three workers used 3.2 to 3.6 cores. |
| the same | 4 | 49 to 59 in four runs; a fifth ended before its streams had shown two of the results | At most 0.3 cores were idle. |
| Gridwell's 10 s queries on 3M meters with `partition_key: feeder_id`, 600,000 readings/s | 8 | 2.2, 1.9, 1.9 | Closes took 0.5 s. |
| the same | 4 | 4.4, 5.8, 4.4 | In a profile, `PartialMerger` was the largest named part of all three workers' event loops. |
| `trade --modes duplicate --rate 12000000 --losses 4 --loss-pause 15s --long-window 40s --warm-up 20s --data-dir /dev/shm` | 8 | 27, 2.7, 9.1 | 0.4 to 1.0 cores were idle in those windows. |

- **24M readings/s.** Every window in the streams had a version within 14.4 s, mostly `unavailable` and still open. The runs were stopped after 160 s, so they have no final check.
  The disk is the probable limit, as [the log in memory keeps up](../pipeline-rooflines.md#24m-readings-a-second). It did take 1.4 GB/s for 6 s of one run, and why it then slowed down is unknown.
- **2M groups.** In thread dumps, a worker's one background thread sorts and encodes the result for several seconds. All three workers were building results, since a window that is unfinished after 1 s
  [is hedged](../../docs/cluster.md#hedging). That multiplies the work where they share cores.
- **A stream can miss 15 s there.** A gateway renders every group of a version even for a subscriber that selects one, and later versions wait behind it.
  On 4 cores, a stream showed the third window first after 32 to 40 s in three of five runs. A GET after 14 s returned it as `unavailable` in all three runs that sent one.
  A later run showed that such a stream [timed out and reconnected](silent-filtered-stream.md), which is fixed.
- **`duplicate`.** The 27 s came before any loss, while the VM waited for the host, and that window was `unavailable` after 13.1 s. The other two delays followed the second loss, and their cause was not isolated.
  Only the second run ended within its 340 s. It had three `NORMAL_DELAY` violations, and its fourth loss, which [once took 23 s](../summaries.md), took 0.7 s.

## Cases that did not repeat

Most of the earlier delays were on slower cores, so these runs do not show that a case is fixed.

| case | cores | earlier delay, s | worst delay now, s |
| --- | --- | --- | --- |
| `gridwell --rate 8000000 --long-window 40s --warm-up 20s`, on disk | 16 | [7](../block-store.md#measurements) | 0.93, 0.92, 0.76, with the disk 77 to 93% busy in those windows |
| `trade --modes adaptive --rate 8500000 --losses 3 --long-window 40s --warm-up 20s --data-dir /dev/shm` | 8 | [25](../results-page.md) | 1.1, 1.0, 1.2; the first run was stopped before its final check |
| a rack's return in `rack-loss-all-roles --long-window 20s --warm-up 20s --losses 3 --data-dir /dev/shm` | 8 | 7 | 0.79, 1.7, 0.99 |
| `interfaces --sections stalled_subscribers --data-dir /dev/shm` | 8 | [3.8](../subscribers.md#what-remains) | **2.6**, 1.7, 1.3; the VM waited 143 s for the host in the first round |
| `cluster start --skip-warm-up --workers 6`, then 1M readings/s of 9M meters | 4 | [7.9](../cold-start.md#tls-on-four-cores), with TLS | 1.2, 1.1, 1.9, without TLS |
| one rack's nodes are paused for 35 ms of every 100, at 1M readings/s | 4 | 3 | 1.2, 1.6, 1.5 |
| one rack's nodes share a core with two busy loops, at 500,000 readings/s | 4 | 3 | 0.7, 0.7, 0.7 |

The command of a run that took 15.5 s on a nearly full disk is not known. In its place, a slow producer held the windows until a broker's 600 MB tmpfs reached its reserve and ingest answered 429.
In three runs, every held window was `unavailable` within 13.1 s, and exact after the producer had caught up. That does not test a disk that slows down as it fills.

## The figures behind the known issues

[Known issues](../../docs/known-issues.md#under-load) groups these cases by cause.

| trigger | effect | to avoid it |
| --- | --- | --- |
| A rack fails [with 600 workers](../../docs/sizing.md#results) before the first long window ends. | A result took 2.3 s, against a target of 2 s. | Leave spare CPU. |
| Two racks fail together, and hold a partition's primary and its standby. | It is recomputed from the log, which [took 15 s](../../docs/sizing.md#a-national-fleet) at 32M readings/s, against a target of 2 s. | Leave spare CPU for replay. |
| A rack fails at 32M readings/s on shared hosts. | Results [took up to 4.7 s](../../docs/sizing.md#a-national-fleet). | Use dedicated machines. |
| A rack fails in a job with 100M keys, or with string IDs on shared cores. | The survivors' close is slower, so results [took 0.6 to 1.3 s](../backups-after-a-return.md), against the `delay_target` of 0.8 s. | Add workers and cores. |
| The rack of the log's leader falls silent just after a close. | One result [took 0.82 s](../takeover-before-the-close.md#results), against the `delay_target` of 0.8 s. | Shorten `watermark_delay`. |
| The log saturates its disk, as three brokers on one disk do at 24M readings/s, and five may at 8M. | Windows close 30 s late and more, and are `unavailable` until then. The job has the problem `log_slow`. | Give each broker a disk. |
| Two of five racks fail and restart at 4M readings/s, with all nodes on 8 busy cores. | Results [took up to 2.8 s](../two-racks.md#at-8m-readingss), and 19 s during the restarts. On 16 cores, three losses at 8M readings/s took at most 1.5 s. | Leave spare CPU. |
| One machine with few idle cores, or with a nearly full disk, runs a cluster at 5M readings/s or more. | 7 to 27 s, such as 7 s without a fault and 12 s in a surge; the cause is not isolated. In three reruns on faster cores, it repeated only with `backup.mode: duplicate`. | [Size](../../docs/sizing.md) for the peak. |
| A new gateway takes 12M readings/s on shared cores. | [Once](../new-job.md#a-gateway-can-do-the-same), it grew from 0.9 to 5.3 GB in 15 s and was evicted, and a window closed 16 s late. That was neither traced nor rerun. | Give gateways their own cores. |
| A long window ends just after all workers return from an outage. | It waits for replay: [12.9 s](../../docs/results.md#replay-of-10-minutes) after 10 minutes, against a target of 2 s. | Leave spare CPU for replay. |
| A percentile, or a window over a window, has thousands of groups without the partition key. | In one backfill of 4,000 feeders, its close took [1.2 to 1.8 s](../composite-queries.md), against 0.25 s at most for the other queries. | Round the values further, or use fewer partitions. |
| A ranking over millions of keys lacks the partition key. | The job's first window [took 5 s](../sharded-merge.md) on cold workers; later ones take under 1 s. | Partition by the ranked column. |
| A cluster has no [warm-up](../../docs/deployment.md#warm-up), or a [new job](../new-job.md) has millions of keys for each core. | Up to 7.9 s without a fault. Three reruns of each, without TLS, took under 2 s. | Keep the warm-up; give each worker a core. |
| 600 paused workers return at once. | Live results were late for 45 s. [A fix](recovery-stalls.md) is tested only in the simulation. | Return one rack at a time. |
| A rack restarts on cores that running nodes need, [4,000 subscribers](../subscribers.md#what-remains) connect at once, or a machine is slow. | Up to 7, 3.8 and 3 s; in three reruns, up to 1.7, 2.6 and 1.6 s. | Share no cores; stagger subscribers. |
