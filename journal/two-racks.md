# Surviving two racks

## Problem

Five racks tolerated no more than three. With two of five lost, ingest stopped for 122 s although Raft had a quorum, because some partitions had two of their three stores there.
With two voters among them it stopped for good, and `brokers remove` hung without a message.

## Writers at any tolerance

| option | verdict |
| --- | --- |
| A writer sends to any live store | Readers and drains would not know that store, so they could take its entries for lost. |
| Shorten the 2 minutes after which a broker is replaced | Every restart would copy all that its partitions retain. |
| Move only partitions without a write quorum | Chosen. The leader suspects a broker after 500 ms of silence. In the simulation, appends resume within 1 s. |

The two dead stores stay *earlier* stores, since they may hold the only copies of an entry. No other store can rule that out: it sees no gap at the end of a dead writer's sequence.
So their drain names them, and only `--accept-data-loss` gives one up. `scale/two-racks-lost-permanently` expects a plain `brokers remove` to succeed there, and is outdated on purpose.
On real processes ingest went on, with acknowledgements of at most 2.1 s on an overloaded machine, and all windows became exact. The job stayed `recovering`, because no cursor can confirm its end without a read quorum.
It is now `degraded` with the problem `brokers_down`, which names the brokers and the command. On real processes it was `running` again within 28 s of `brokers remove --accept-data-loss`.
`scale/two-racks-of-five` needs `--fault-tolerance 2` for its loss of two voters.

## Tolerance 2

Five voters, five stores for each partition, and three synced copies in three racks. An erasure code was not tried.

`FaultTolerance` has two values. The *target* decides the quorum of new appends, and the *confirmed* one how many stores a reader or a drain may skip.
It is confirmed once five voters in five racks hold all blobs, and each store has seen its earlier entries synced in three racks (`RedundancyMonitor`).
A store refuses an append that awaits too few copies, and the leader drops a payload that was stored for three voters.

A new cluster is founded by three voters and then grows. Founders with different options would otherwise start with three and five voters, whose majorities need not intersect.

## Recovery with a silent voter

Of three voters, a restarted one needs both others ([why](voter-recovery.md)). Five or six never shrink below five: a lost voter leaves only after its successor's promotion.
So every commit and election involves three voters, also in a configuration that only silent voters know.

`RecoveryQuorum` therefore asks that any three voters include a reporter that has forgotten nothing. That holds if at most two are not current.
It also holds if one is silent and one disk is old, since two of the three report. With one silent voter and *two* old disks, the three holders of a record may all be missing.
The reports then equal those of a reboot without the record, which must resume, as [the proof](proof-reverted-brokers.md#two-old-disks) shows. So do those with one old disk and one that is empty or corrupt.

The silent voter may be alive, and count a vote or an acknowledgement that the old disk has lost. One later vote or acknowledgement would complete its majority.

| option | verdict |
| --- | --- |
| Skip 100 terms, as for a silent learner | A guess: a member can win any number of pre-votes without another voter's term changing. |
| Reporters sync the new incarnation, and block the silent voter until it has seen that | Needs a new stored field and a new handshake. |
| Bound the silent voter's term | Chosen. A voter grants a pre-vote only for the term after its synced one. So no campaign is beyond the highest reported term plus one. |

The recovering voter moves two terms on, and counts a report only once that voter has synced this term. From then on the reporter refuses everything that the silent voter began earlier.
That costs one election, and replaces the 100 terms for learners too. A voter that falls silent after its report is skipped in the same way.

The bound is on campaigns, not on the silent voter's term, which another recovery may have raised. It has these premises:

1. Every election of several voters follows a pre-vote. `InlineExecutor` drops MicroRaft's election timeout, `ElectionTimer` skips the pre-vote only for a single voter, and nothing calls `transferLeadership`.
2. `RaftMember` counts only grants for its next term.
3. The three voters of a pre-vote include a reporter that has forgotten nothing. That is the condition of `RecoveryQuorum`, so it needs at most one old disk while a voter is silent.
4. A report was sent after the recovering process started, and so after every campaign in which its disk took part. `PeerLink` accepts only messages that name this process.
5. No broker runs with `--trust-disk`.

Two other readers found that the argument holds; the second added premises 3 to 5. No tool has model-checked it.

## Split votes

Of three voters, a member ignored the pre-vote of a rival that ranks lower, so only one could win. Of five, the second in rank wins with the votes of the two below it.
A ranking by address at the voters fails when the first address has a shorter log. `PreVoteGrants` instead lets the candidate hold its grants until all but the former leader
have granted, or for one more round trip. A better rival's pre-vote cancels them.

The first version split 1 of 150 elections, for 500 ms: a member that had yielded answered a third one's pre-vote with another of its own.
Without that, none of 600 split, and the slowest took 220 ms in simulated time, half of them after a silent loss.

## The other places that assumed three

| place | now |
| --- | --- |
| `RecoveryFence`: one lost disk | two of five |
| `VoterPlanner`: a lost voter leaves first; readiness waits for one successor | promotion first; every broker whose rack lacks a vote waits |
| `StoreCursor`, `PeerInventories`: all stores but one | all but the confirmed tolerance |
| `MajorityCommit`, `MedianClock`, `PayloadUploader` | already general |
| `FollowerCommit` | three voters only |

## Evidence

Each of these defects failed its test in `FiveVoterTest` or `TwoRackLossTest`: no suspicion, a quorum of two, a confirmation without copies, no skipped terms, no later skip, and no held grants.
The test of the skipped terms checks the terms, and does not stage the lost commit itself.

Every seventh seed of the simulation has five racks. `verification/run faults --fault-tolerance 2` killed, paused, cut off and emptied two racks, and rebooted all
with one broker down and one old disk, once each at 5,000 readings/s, without a violation.

`benchmarks/run two-racks` at 200,000 readings/s on a shared machine, with one loss of each kind: no violation, and a worst delay of 0.93 s. Two racks could be lost again 8.1 to 10.4 s after the restart on empty disks.

## At 8M readings/s

One early run, on a machine that lost a third of its CPU to its host, had windows that closed 13 s late and were `unavailable` 5 minutes after the first loss. The guesses were repair traffic that starves live writes, and a stall.
Neither showed in these runs of 592eae4a, on a shared machine, with `--long-window 20s` (40 s in the third). A preloaded library made `fdatasync` wait for one shared, throttled device.

| rate, cores | log | outcome |
| --- | --- | --- |
| 8M/s, 16 | in memory | No violation; 969 ms for a silent loss and 1,114 ms for a kill. |
| 8M/s, 16 | on a disk that writes 940 MB/s | No violation; 1,454 ms for a silent loss. The five stores wrote 570 MB/s. |
| 2M/s, 16 overloaded | 115 MB/s of the 140 needed | The early run's symptom, before any loss. The lag grew by about 2.5 s a window. It shrank with three stores, and grew again with five. Repair took about a tenth of the device. |
| 8M/s, 8 | 400 MB/s, then 200 for 25 s from the loss, then 900 | The lag peaked at 31 s. With no idle core, it had gone 105 s after the device was fast again, and every window became exact. |

"13 s late" is only the time at which an open window gets its `unavailable` version. The device was always at its limit with input, so ingest did not collapse.
Five copies need 570 MB/s, and the disk of the early run's kind of machine [sustained 530 to 630](bugs/late-results-under-load.md). That is the probable cause. It does not explain why one window was still not exact after 295 s, and that run left no trace.
A reader that is short of CPU could [collapse for good](bugs/push-congestion.md), which would explain it, and is fixed.

**The target is not shown in three runs, nor on the final code.** Its one run had 4M readings/s on 8 cores of a machine at a load average of 100, and was cut off before the checker.
Three losses took 2,055, 2,824 and 839 ms, and windows were 12 to 19 s late while the racks restarted, with no idle core. Each time it caught up. The old code did not run under those conditions, so a regression is not excluded.

On 16 cores at 8M/s, five brokers took 1.6 to 1.7 cores and five gateways as many. A tolerance of 1 in five racks had taken 0.85 and 1.35 on a quiet machine, so that comparison probably overstates the cost; the bytes grow by 5/3.
Two racks could be lost again 19 to 23 s after the restart on empty disks, with about 2 GB in each store. The copying ran at about 130 MB/s beside the input, so a full 5-minute window would take about 4 minutes.

A live job now reports a saturated log as the problem `log_slow`. Writing only the three required copies during a backlog would have kept the third run on time. It was not built: redundancy would stay at its minimum for as long as the load lasts, and on separate disks each survivor must take the full rate anyway.
