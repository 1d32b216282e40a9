# The release check

## Problem

The history checker could pass while a promise is broken, and the [index sync](index-sync.md) had never seen a power loss.
So the promises were listed again from the interface and the manual, without reading the engine, and checked on separate machines.

## Promises and coverage

"Second client" is a Python client with its own oracle, written for this check and not in the repository. It ran beside the
history checker in each run on separate machines.

| promise | checked under faults by |
| --- | --- |
| An acknowledged record counts once, and a rejected one never | history checker, second client |
| Bounds hold the true value and meet the budget; groups and rankings are complete | history checker, second client |
| A version has one content, statuses only improve, and no read goes back | history checker, second client |
| Streams resume on any gateway and deliver the final version | history checker |
| Results within 2 s, within 15 s in recovery, and exact within 5 minutes; no early close | history checker |
| A producer with `Producer-Watermark` holds windows open | history checker |
| Groups are in key order, an exact row has no bounds, and no version follows the exact one | **gap**, now the history checker |
| Safety through a power loss of every machine | **gap**, the runs below |
| A batch gets the same answer for 10 minutes, also a 422, also after restarts | **gap**, second client |
| Rejected records stay listed with their reasons | **gap**, second client |
| A producer without `Producer-Watermark` holds windows through an outage | **gap**, second client |
| A cursor works on any gateway, and a key filter keeps the version's content | **gap**, second client |
| A created job accepts records at once; creations, deletions and forced watermarks are durable | **gap**, second client |
| `HOP`, `MIN`, `MAX`, `AVG`, decimals, text keys, NULL, and a query's own budget of 0 | second client; `GeneratedQueriesIT` fails a worker |
| The Kafka sink writes versions once, in order, and always the exact one | `ServingFaultsIT`, second client |
| The Kafka source counts each message once | `KafkaSourceIT`; through power losses in [the fourth check](#the-fourth-check) |
| The file loader and the Java client count once | `CommandLineIT`, `JavaClientIT` |
| Retention, size limits, 20-worker racks, 200-way merges, 10-minute replays | not in this check |

## How the history checker can still pass wrongly

- `check` takes each fault's end from `--fault-log` and does not look at replicas or placement. A cluster that stays degraded gets
  the 15 s limit and no violation. That hid the stopped replica below.
- A run without an approximate version checks no bound. The first run had none, because replay was too fast.
- A delay ends at the first receipt by any client, and 503 or no reply is always permitted. So one gateway may fail reads for
  most of a run. A stream that answers 500 is retried silently.
- A record that the log loses after it was folded shows only if its window is computed again.
- With `uncertain_window_count` above 0, those windows' values are only checked against a range.

## Runs

The first three used the release archive with TLS on three 4-core VMs, each a rack with a broker, a gateway and two workers. A fourth
VM ran `verification/run check` at 200,000 readings/s with 2-second windows and a 30 s warm-up. The last two are
`verification/run faults --once --seed 80127` on 4 cores and tmpfs; the second was limited to 4 minutes, to repeat the cold start.

| commit | faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- | --- |
| aba29bc | power loss of one rack 3, of all machines 6 (one during the restart from another) | 122M | 900 (0) | 0 |
| aba29bc | partition 2, one-way partition 2, link between two racks 3, pause 1, kill 2 | 124M | 1,032 (13) | 0 |
| 77d3146 | partition, one-way partition, link, pause and kill 1 each; power loss of one rack 2, of all 3 | 124M | 975 (4) | 0 |
| aba29bc | all 40 local faults | 137M | 2,886 (33) | **18** `NORMAL_DELAY` |
| 77d3146 | 7 local faults | 22M | 444 (3) | **26** `NORMAL_DELAY` |

The second client had no violation in 1.1M records, 1,097 windows (5 approximate versions), 3,190 repeated batches,
3,012 rejected records, 1,118 sink messages and 64 short-lived jobs.

Before 7 of the 9 losses of all machines, the topics were set to roll every 1 to 5 s. In 5 of those, trimmed segments were still
waiting for deletion. Before each restart, every rolled segment was compared with its two indexes, and none differed. Indexes of active
segments had lost entries, so the losses did drop unsynced pages. At the ends of the runs, the replicas' checksums agreed at 110,000 offsets.
The VMs do not tear a 4 KiB block, and any `fsync` there also saves all renames, so a missing directory sync would not show.

## Findings

**A replica can stop for good after its leader changes.** After a broken link had healed, one input partition stayed at two replicas
for 107 s, until the next leader change. The follower had logged `UnexpectedAppendOffsetException: First offset 4044 is less than the
next offset 4045`. These steps reproduce it with a plain Kafka client:

1. The leader appends offset N, which no follower receives, and is paused.
2. The new leader appends one batch from N to N+3, and the topic is trimmed to N+1, inside that batch.
3. The old leader resumes. It does not truncate, receives a batch that starts below its end offset, and stops fetching.

The trim probably removes the epoch history that would show the divergence. After a minute the replica was still out of sync. When
the other follower was then killed, an append failed for all of its 40 s. So the cluster no longer survived the loss of one rack. The
third run also had replicas behind for at least 29 s after a one-way partition; a later power loss erased those logs.
[The cause and the fix](stopped-replica.md) have their own entry.

**A cold start on 4 cores is far over 2 s.** With 11 nodes and the checker on those cores, the first windows took up to 9.2 s
in one run and 15.3 s in the other, at 50,000 readings/s. In the second, one later window took 2.2 s.

**Submitting a job makes all gateways unready together.** `/readyz` answered 503 on all three for 76 to 251 ms, in both of two submissions.
Readiness required a fold of every job's ledger, the new one included. It now requires that only until the gateway is first ready.

**A broken link between two racks is slower than a lost rack.** The slowest 2-second window was usable after 6.7, 14.7, 3.5 and 9.3 s in
four such faults, against at most 5.0 s for any fault of one rack. The slowest was `unavailable` after 13.1 s, which keeps the promise.

**Kafka keeps `-stray` directories.** After the power losses each broker had five, from jobs' topics, and still had them 13 minutes later.
Brokers [now delete them](stopped-replica.md#stray-logs).

## The second check

Commit 4fb02fe, on four new VMs with the same layout and load.

| faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- |
| those of the third run | 124M | 975 (4) | **3** `NORMAL_DELAY` |

The violations are the three queries of one window, at 2.9 s, 35 s after a rack had restarted. A later power loss erased the logs, so the
cause is unknown. One server had 12% steal time, and the others under 1%. After two of the three losses of all machines, the producers were
still behind when the next fault began, 67 s later. The second client had no violation in 371,601 records and 369 windows.
No replica stopped, no index of a rolled segment differed, and the replicas' checksums agreed at 49,302 offsets.

| earlier finding | at 4fb02fe |
| --- | --- |
| A replica stops after a trim | **Partly fixed.** It still stops if the other brokers crash after the trim; see below. |
| A cold start on 4 cores | [Reduced](cold-start.md#four-cores), and a known fault. Not measured again here. |
| Gateways are unready during a submission | Fixed in 6320ff4. Not measured again here. |
| A broken link is slower than a lost rack | No change was made. |
| `-stray` directories | Fixed. One broker logged a stray log, and none remained. |

### Two faults found by reading the broker's changes

Each trial ran once, with a plain Kafka client and three brokers on one machine. `cluster stop` sends SIGKILL.

**A crash undoes a trim, but not its removal of the epoch history.** Kafka checkpoints the start offset every 60 s. In each trial the
leader died with unreplicated records and end offset 3. The new leader appended other records and was trimmed to offset 5.

| 5 s after the trim | new leader's batches | 30, 60 and 90 s after `cluster start` |
| --- | --- | --- |
| no stop | one that spans offset 3 | 3 replicas in sync, start offset 5 |
| `cluster stop` | one that spans offset 3 | **The old leader has stopped fetching**, and `cluster start` has not returned. |
| `cluster stop` | one per record | The old leader is in sync and leads. **It serves its unreplicated records at offsets 1 and 2, instead of acknowledged ones.** |

The replaced records had been trimmed. But `LedgerReader` folds from the start offset and does not restore later snapshots, so a
gateway could fold them. No wrong result was provoked.

**One corrupt replica truncates the intact ones.** Three brokers acknowledged 120 records in 12 partitions and were stopped.
Then one bit was flipped in the middle of each of one broker's 12 segments.

| corrupt broker | none | 0 | 1 | 2 |
| --- | --- | --- | --- | --- |
| records after `cluster start` | 120 | **60** | 120 | **60** |

Kafka's recovery truncates at the wrong checksum, and `BrokerDisk.recoverLog` still records a clean shutdown. So that broker stays
eligible to lead, and if it is elected, the others truncate to its end offset.

## The third check

Both faults above were addressed in 4f78740. The runs on separate machines used four new VMs with the same layout and load, and the
nodes' logs were copied before each power loss. The local runs had 6 cores, tmpfs and seed 80127. Each run was made once.

| commit | where | faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- | --- | --- |
| 4fb02fe | local, one hour | 132, of all 40 kinds | 296M | 6,315 (85) | 0 |
| 4f78740 | local | all 18 of a broker, the controller, a whole rack or the cluster | 44M | 936 (6) | **3** `NORMAL_DELAY` |
| 4f78740 | separate machines | the 10 of the second check, with its seed | 124M | 975 (10) | 0 |
| 4f78740 | separate machines, seed 80137 | link 2, one-way partition 2, power loss of one rack 1, of all 2 (one during the restart from the other) | 56M | 414 (0) | **3** `RECOVERY_DELAY` |

The hour's slowest 2-second window outside a fault of the whole cluster took 9.2 s. Its first fault had paused a rack of workers 7 s after
the cluster was ready; later the maximum was 3.7 s. The three local violations are the queries of the first window, at 2.2 s, before any fault.

In the repeated plan, the late window of the second check did not recur, so its cause remains unknown. After one of the three losses of all
machines, the producers were still behind at the next fault, 66 s later. The second client had no violation in 371,723 records and 363 windows.
No broker reported a corrupt segment, no replica stopped, no index of a rolled segment differed, and the replicas agreed at 37,568 offsets.
These VMs do not tear a block, so only `BrokerDiskTest` shows that `CorruptionScan` accepts a torn write.

**A broken link exceeded the 15 s limit.** In the last run, the link between racks 0 and 2 was down for 15 s, and the three queries of one
2-second window had no version for 16.4 s. Results resumed only after the link had healed, so a longer fault may stall them for longer.
The cause was not established; broker 2 took back 9 leaderships 5 s into the fault.
That run lasted only 280 s, and its history checker saw no approximate version. The second client had
no violation in 167,958 records and 170 windows. The brokers' checks passed as above, and the replicas agreed at 36,263 offsets.

| earlier finding | at 4f78740 |
| --- | --- |
| A replica stops or diverges after a trim and a crash | [Fixed](stopped-replica.md#a-crash-after-the-trim). Those trials were not repeated here. |
| One corrupt replica truncates the intact ones | **Partly fixed.** A wrong checksum is detected; other damage is not. |
| Unready gateways during a submission, and `-stray` directories | Fixed earlier. |
| A slow cold start, and a slow broken link | Open. |

### Damage that the scan does not detect

Three brokers acknowledged 120 records in 12 partitions and were stopped. One broker's files were damaged, and the cluster was started,
stopped and started again. Each trial ran once.

| damage on one broker | records after the first start | after the second |
| --- | --- | --- |
| A bit under the checksum, in each segment | 120; the disk was refilled | 120 |
| Each `leader-epoch-checkpoint` deleted, with one segment per partition | 120 | 120 |
| Each segment truncated to 0 bytes | **0** | **0** |
| A bit of the first batch's leader epoch, in each segment | 120 | 120, but 8 replicas stayed out of sync and `cluster start` did not return in 60 s |
| The same bit in one partition, on its preferred leader | 120 | **110** |

**A segment that ends at a batch boundary below the recovery point passes the scan.** The broker registers as clean, leads, and the others
truncate to its end offset. Kafka truncates a follower before it checkpoints the lower recovery point, so a healthy disk can briefly look the same.

**`restoreStartOffsets` trusts a corrupt leader epoch.** The checksum does not cover that field. Recovery replaces the partition's epochs with
the wrong one, and the next election replaces that with an epoch that starts at the end offset. The next restart makes this the start offset,
and the followers adopt it. Reading Kafka's source found no way for undamaged files to have a first epoch above untrimmed records.

**Two brokers that report corruption keep the cluster down**, even if their corrupt partitions differ. In the metadata log, a power loss that
saves a later unsynced batch but only part of an earlier one would count as corruption. Both cases are from reading, and were not reproduced.

## The fourth check

Commit 661ebaa. No test or checker rule had been weakened since 0f867db. A new listing of the promises found these missing from the first table.

| promise | checked by |
| --- | --- |
| Timing holds while the link between two racks is down | history checker, both on one machine and on several |
| After a warm-up, the first results are on time | history checker, now without `--warm-up` |
| The warm-up leaves no trace, and does not run beside a job | the trials below |
| A broker may return on an empty disk after all lost power; a power loss alone causes no refill | the runs below |
| A Kafka source's backlog is on time after an outage, and its invalid messages are listed | a third client, below |
| Backfills with wrong clocks, 429 at each limit, an external Kafka, upgrades | not in this check |

### Runs

The layout and load on separate machines were as before. Each new cluster got `cluster warm-up`, and the checker no allowance.
The second run continued on the first one's cluster. In the second and third, segments rolled every 1 to 5 s. Each run was made once.

| seed | faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- | --- |
| 91411 | link 3 (each pair; one for 45 s), one-way link 2, partition, one-way partition, pause, kill 2 | 126M | 1,041 (15) | **3** `NORMAL_DELAY` |
| 91423 | power loss of one rack 4, of all 4; one of each during a restart | 140M | 1,155 (9) | **51** `NORMAL_DELAY` |
| 91437 | link 1; power loss of one rack 1, of all 4 (one during the broken link, one during a catch-up); after 4 of these 5, one machine's disk was empty | 148M | 1,221 (3) | 0 |
| 91403 | one hour on one 8-core VM, with default heaps and tmpfs: 141, of all 41 kinds | 298M | 6,306 (105) | 0 |

- The two new clusters' first results took 1.5 and 1.1 s, and the hour's 0.9 s. The other items are from separate machines.
- The slowest 2-second window took 4.5 s in a broken link, against 16.4 s in the third check, and 6.2 s in a one-way partition.
- Brokers logged a refill for the four empty disks and for no other, and no corruption. No replica stopped, and the replicas' checksums
  agreed at 390,000 or more offsets after each run. The power loss that was timed for a refill came after its end, so that case is untested.
- The second client had no violation in 1.2M records and 1,223 windows.
- A third client sent 955,200 messages to a Kafka source, and compared 1,043 windows with the topic. All were right, and no message was late.
  It reported three invalid messages that were listed twice as rejected, after a rack's power loss. [Ingest](../docs/ingest.md#answers) permits that for a retry.

**Two brokers took back their leaderships during one close.** The first run's violations are one window, at 2.2 s, 18 s after a link had healed.
The elections, of 15 and 14 partitions, began 0.1 s before and 1.5 s after its end. In eight other such returns, no window took over 1.5 s.
Since fb58a67, a broker takes them back one by one; these runs do not test that.

**The second run's late windows coincide with steal time.** They are 18 windows between faults, at 2.0 to 3.0 s. For 17 of them, the hypervisor
withheld 24 to 35% of one server's CPU in the same 10 s, and for the other 12%. The logs show no election or eviction then.
That VM was replaced before the third run, which had at most 9% steal time and a p99 of 1.0 s. So one slow machine is the probable cause.

### A truncation hides acknowledged records from a lookup by time

**This gave a wrong exact result.** No client saw it in the runs. But before one restart in the second run, a rolled segment had records and an
empty time index. `IndexScan` rebuilt it, and the search for its origin led to Kafka's `LogSegment.truncateTo`.
[The cause and the fix](forgotten-timestamp.md) have their own entry.

These steps reproduce it over HTTP, with three brokers and a backfill job with one partition:

1. 1,000 records of window 1 are acknowledged, as the segment's first block.
2. The followers are paused, the leader appends a block of window 2, and all brokers and the gateway are killed.
3. The followers and the gateway restart. 1,000 records of window 0 are acknowledged, and then 1,000 more of window 1.
4. The old leader restarts, truncates its unreplicated block, and takes back the leadership.
5. Window 0 closes, the worker restarts, and window 1 closes.

| build | exact count of window 1 |
| --- | --- |
| 661ebaa | **1,000** |
| 661ebaa, in two earlier trials whose step 2 left no unreplicated block | 2,000 |
| a copy whose `truncateTo` first calls `readMaxTimestampAndOffsetSoFar` | 2,000 |
| 6a7dbca, which has the fix of d82db23 | 2,000 |

With a plain Kafka client, pausing the followers and killing only the leader made `ListOffsets` return 2 instead of 0. Random faults rarely get there:
the truncation must fall just after a segment's first block, and the next block must be for an older pane.

### The warm-up

The README's first job worked on a new clone. After a complete warm-up, no job, topic or record count remained.

| trial | result |
| --- | --- |
| SIGINT or SIGKILL during `cluster warm-up` | The job is in no list, but counts in the workers' `partitions` and `state_bytes`. After SIGINT its topics were deleted in 75 s. |
| A job is submitted during a warm-up | Both succeed, and the job's results are the same after a restart. |
| The cluster has a job | The warm-up is skipped. |
| Ctrl-C during the warm-up of `cluster start` | The nodes stay ready. A second `cluster start` starts no node, so it does not warm up. |
| `cluster warm-up` on a stopped cluster | It exits with 1, but says that `broker-0 failed to start`. |

## The fifth check

Commit fb58a67, which takes back leaderships one by one, and **still had the truncation bug**. The steps above gave an exact count of **1,000** there,
and 2,000 at d82db23, in one trial each. The runs below do not include that fix. Each was made once.

| where | seed | faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- | --- | --- |
| one hour on 8 cores of a shared VM, with tmpfs | 730419 | 137, of all 41 kinds | 304M | 6,444 (86) | 0 |
| separate machines, as in the fourth check | 730427 | link 3 (each pair), partition, pause, kill 2, power loss of one rack and of all | 140M | 1,158 (9) | 0 |

On separate machines:

- The first result took 0.9 s. The slowest took 3.1 s in a broken link, 4.2 s in a fault of one rack, and 35 s after all lost power.
- Each link's heal was followed by 60 s without a fault, in which two brokers took back 10 to 14 leaderships each. The slowest windows then took 0.9, 1.1 and 0.8 s.
  Only one of nine returns was late before the change, so three do not prove it effective.
- A broker does not stop its elections when another rack fails. The pause began 4 s into 12 such elections, and its slowest window took 3.0 s.
- The second client had no violation in 420,310 records and 414 windows, and the Kafka source none in 333,350 messages and 361 windows.
- No broker logged corruption or a refill, no replica stopped, and no index of a rolled segment differed. The replicas agreed at 392,738 offsets.

In the hour, brokers logged a refill for the seven empty or old disks and for no other. One rack's pause made a 12-second window `unavailable` after 13 s and
usable only after 20 s, which keeps the promise. Two workers had been evicted 12 s earlier, at the end of a pause of the whole cluster. They took over four partitions
without a backup, and replayed 10 s of input at the run's limit of 10,000 readings/s.

| change since 661ebaa | review |
| --- | --- |
| `KafkaSourceIT` deletes `synced-ranges` after it truncates a segment | As strict as before: the truncation, assertions and timeouts are the same, and it passes. |
| The refusal to start that this avoids | In one trial, a single broker with an emptied segment exited and named the log. `CrashRecoveryTest` covers the detection. |
| `LeaderBalancer` spreads its elections | No automated test covers the spacing. |

## The sixth check

Commit d82db23, with the [timestamp fix](forgotten-timestamp.md). The reproduction counted 2,000, and `SegmentTruncationPatchTest` fails without the patch.
A fuzzer of appends, rolls, truncations at batch boundaries and restarts found no wrong search in 3,000 trials, against 27 wrong trials without the patch.

| where | seeds | faults | acknowledged | windows (approximate first) | violations |
| --- | --- | --- | --- | --- | --- |
| one machine, three runs | 640213, 640229, 640247 | all 41 | 79M | 1,689 (30) | 0 |
| separate machines | 640261 | a broken link, a pause, 2 kills, power loss of one rack 1 and of all 2 | 140M | 1,155 (6) | 0 |

Each run was made once. On one machine, 54 windows were checked only against a range. On separate machines the normal p99 was 1.51 s, and the slowest
result took 4.0 s with a fault of one rack and 59 s after a loss of all. The second client had no violation in 420,279 records, nor the Kafka source in 323,750.
No broker reported corruption, and the replicas agreed at 375,776 offsets.

## The seventh check

The first on our own log. A Python recorder and checker, outside the repository, ran four jobs at once at up to 460,000 records/s: hopping windows, text keys,
rankings, distinct counts, a key with 90% of its job's rows, and a backfill. It checks exact values, bounds, budgets, group sets, version order across
gateways and streams, repeated batches, and that every window becomes exact. Removing one chunk of rows from its history makes it fail.

| commit | runs | faults | acknowledged | exact (approximate) results | safety violations |
| --- | --- | --- | --- | --- | --- |
| 9e2afbb, one run later | 11 of the kinds below, also with clock steps of 5 minutes | 82 | 1,139M | | 0 |
| a604a74 | kills and pauses of every role and of racks, and kills of the cluster | 18 | 110M | 1,204 (18) | 0 |
| a604a74 | deleted, old, truncated and bit-flipped broker directories | 11 | 92M | 1,704 (2) | 0 |
| a604a74 | a broker dead for 130 s, then all three replaced | 8 | 108M | 1,051 (0) | 0 |
| a604a74 | worker faults with limited replay | 6 | 50M | 482 (33) | 0 |
| a604a74 | two upgrades from 312b88b with open windows, one with an old disk and a kill during the migration | 15 | 105M | 1,520 (0) | 0 |
| a604a74 | three machines with TLS: five partitions, three power losses | 8 | 87M | 1,074 (9) | 0 |
| 91f9a6c | broker faults | 3 | 16M | 404 (0) | 0 |
| 5a1e8d5 | three on one machine each: pauses and racks, kills and disks, and an interrupted upgrade | 22 | 147M | 1,667 (16) | 0 |

Reading the code found [a voter that was ready without its blobs](voter-recovery.md#two-faults-found-in-review). That is fixed.

In the last fault on three machines, the partitioned machine was lost for an unknown reason, just before another broker's directory was deleted. With two empty disks the
cluster stayed down and named the cause. After `--trust-disk` it counted every acknowledged record once.

| what the checker reported | cause |
| --- | --- |
| Groups out of UTF-8 order | Text keys are listed in UTF-16 order, as in 312b88b. That differs only beyond U+FFFF. The checker now expects it. |
| Four batches rejected as `late` | The client chose an unreachable gateway at random for 11 and 15 s, beyond `producer_timeout`. It now rotates through the gateways. |
| Two windows missing from a final read | The read came 5 s after their close, which followed a 5-minute outage. They were exact 0.4 s later. |
| Windows not exact after 5 minutes in one run, and one window after 12 minutes in another | Replay was limited to 400 records/s (50,000 in the large job), against 3,200 on the hot key. That is probably the documented case of a limit that is too low, but both runs ended before it was proven. With 2 to 6 times the limits, the slowest took 28 s. |

The release's `job`, `ingest` and `results` commands work on the new cluster. Its `cluster status` refuses version 2 of `cluster.json`.

Results took over 15 s only around outages of more than one rack, with one exception of 16 s: a machine sent no packets for over 20 s, and that job's client was the one that stayed on its gateway.
The 2 s limit was not checked, since 11 to 22 nodes shared 8 cores. On three machines the median was 0.6 to 0.7 s.
Memory limits, Kafka endpoints and the rejected list were not checked.

| changed fault test | review |
| --- | --- |
| `BrokerDiskIT` | As strict for empty, old and corrupt disks, and now end to end. It no longer deletes only a broker's input files, or asserts that the corrupt broker was refilled. |
| `SecureClusterIT` | Stricter: it asserts why the connection was refused, and that brokers require a token. |
| `CorruptLogIT` | The same faults, assertions and timeouts, on an unmodified Kafka. It no longer covers the default log. |
| `TrimmedReplicaIT` | Removed with the embedded Kafka that it tested. |

## Upgrades, first steps and old reproductions, for 0.3.0

A model that wrote none of the code ran these on real processes, at dc78902d and again at 4fb98140. The machine was overloaded, so no delay was judged.
The scripts compute their own expected values, and are not in the repository. Later product commits were not checked.

### Upgrades

Each earlier release ran jobs with `TUMBLE`, `HOP`, a ranking, distinct counts, text keys and decimals: a backfill, a live job, a file load and a Kafka source, with Kafka sinks.
From 37541fa on, one also had revisions and an added query. Then the steps of [the manual](../docs/upgrade.md) followed, more input, a killed worker and a restart.

| check | 312b88b | 37541fa | 9f0999b9 | import from 9f0999b9 on Kafka |
| --- | --- | --- | --- | --- |
| Results, their versions, and rejected records are unchanged, and an event ID resumes its stream | yes | yes | yes | yes |
| Repeated batches get their answers, and they and a repeated `ingest` count once | yes | yes | yes | yes |
| Every final value is right, also of windows that were open (2,169 windows in all) | yes | yes | yes | yes |
| A sink has each version once, in order, and every last one | yes | yes | yes | yes |
| Daily windows stay right through checkpoints, more partitions, more lateness, an added query, a raise to tolerance 2 and the loss of two racks | yes | at dc78902d | yes | not run |

An upgraded job whose only window is a day gets no checkpoints, since it keeps its panes. TLS and several machines were not part of these upgrades.

The Java client of 9f0999b9 produces, subscribes, reads and manages jobs, with right values. Its CLI's `job`, `results` and `brokers list` work.
**Its `ingest` does not**, so that target is missed. It cannot read the new plans, and the changelog says to upgrade it. At dc78902d it printed a stack trace, and now it gets a 400 that names the remedy.

### First steps

In a fresh clone, `./ridethrough demo` served results and the dashboard, also with `--kill-rack-every`, and Ctrl-C left no port open. The README's commands and its SQL job gave the expected values.
The unpacked archive ran `examples/gridwell.yaml` without the checkout, and all six queries were right for 200,000 readings.

### Reproduction scripts

The two lists have 129 scripts. Five are outdated on purpose, and each passes with the smallest change that follows the manual:

| script | outdated because | passes with |
| --- | --- | --- |
| `durability/first-broker-leads-alone` | [Growth needs the options first](bugs/first-broker-leads-alone.md#growth-needs-the-options-first). | the first broker restarted with all addresses |
| `kafka/recreated-topic-closes-windows`, `kafka/retention-gap-not-reported`, `kafka-log/truncation-counts-twice` | [The source pauses](source-pauses.md#costs-and-limits). | a reset of the source |
| `kafka/own-kafka-backlog-deadlock` | [Kafka is no longer a log](log-import.md#limits). | the product's own brokers |

`scale/two-racks-lost-permanently` is in neither list, and passed at dc78902d with `--accept-data-loss`. The other nine listed scripts in `kafka-log/` had been taken for outdated, but use Kafka only as a source.
The scripts that simulate a power loss need a `sync_trace.c` that also traces `writev`. Without it, their tracer empties the disks.

| commit | run | passed | not run |
| --- | --- | --- | --- |
| dc78902d | 126 | 125 | the three that need their own cores |
| 4fb98140 | 124 | 124 | 5 of the second list, for lack of time; they passed at dc78902d |

The failure was `clients/ingest-invalid-is-counted`, and a real regression. With [split panes](split-panes.md), `exact_until` and `final_until` ran ahead of `closed_until`, into a window that still took records. cf1fea85 fixed it.
