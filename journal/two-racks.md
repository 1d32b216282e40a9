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
On real processes ingest went on, with acknowledgements of at most 2.1 s on an overloaded machine, and all windows became exact. The job stayed `recovering`, probably because no cursor can confirm its end without a read quorum.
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
The reports then equal those of a reboot without the record, which must resume, as in [the proof for three voters](proof-reverted-brokers.md#two-old-disks).

The silent voter may be alive, and count a vote or an acknowledgement that the old disk has lost. One later vote or acknowledgement would complete its majority.

| option | verdict |
| --- | --- |
| Skip 100 terms, as for a silent learner | A guess: a member can win any number of pre-votes without another voter's term changing. |
| Reporters sync the new incarnation, and block the silent voter until it has seen that | Needs a new stored field and a new handshake. |
| Bound the silent voter's term | Chosen. A voter grants a pre-vote only for the term after its synced one. So no campaign is beyond the highest reported term plus one. |

The recovering voter moves two terms on, and counts a report only once that voter has synced this term. From then on the reporter refuses everything that the silent voter began earlier.
That costs one election, and replaces the 100 terms for learners too. A voter that falls silent after its report is skipped in the same way.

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
At 8M readings/s, three runs of four losses on a quiet machine were cut off after 240 s, without output. At a tolerance of 1 in the same five racks, the brokers took 0.83 to 0.87 cores and the gateways 1.33 to 1.37.

**The target at 8M readings/s is missed, and the cause is not traced.** In one further run with `--long-window 20s`, the first loss, of two racks at once and silently, had not become exact after 295 s.
Windows then closed 13 s late and were `unavailable`. That machine's CPUs waited for their host for 3,001 s in all, against 5,456 s of CPU time, so it may have been overloaded.
The three earlier runs waited at most 23 s, but it is unknown how far they got. No run at this rate reached the checker, so the cost of tolerance 2 is not measured either.
