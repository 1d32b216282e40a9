# The Raft library, and why starved failover was slow

## Problem

The ordered topics must fail over in about 300 ms at peak load. An earlier study measured 0.2 to 0.4 s for Apache Ratis and MicroRaft with spare CPU,
but 1.4 to 5.0 s and 0.9 to 1.4 s on starved cores, and did not trace the cause.

## Measurement

Three processes on three cores of a shared machine (load average 30 to 57), 100 synced entries of 300 bytes a second, and SIGSTOP of the leader every 6 s.
"Starved" adds 12 busy loops on those cores. Each figure is the longest gap between entries on the survivors. Ours includes a client's append and tail read; Ratis's does not.

| | gaps (ms) | starved (ms) |
| --- | --- | --- |
| Ratis 3.3.1, timeout 75 to 150 ms | 348, 213, 280, 182, 256, 243, 301, 251 | 314, **over 2,490**, 414, 259, 347, 407, 311, 375 |
| MicroRaft 0.9 as adapted here | 272, 150, 166, 164, 176, 174, 156, 144 | 380, 232, 169, 177, 228, 178, 199, 204 |

Ours took exactly one term for each failover. The first gap of a run includes loading the election's classes. Two more runs of ours were cut short, after gaps of
233, 173, 197 and 174 ms, and (starved) 240, 211 and 157 ms. In the second a process had exited on SIGHUP from the harness's shell; in the first the exit codes were not recorded.

## Causes

**Ratis**, from its log and `FollowerState`: a leader that misses its followers' responses steps down, and then refuses to be a candidate for 10 s.
If the next leader fails in that time, and the abstaining voter has the longer log, nobody can win. Starvation causes such step-downs. The wait is configurable; a shorter one was not measured.

**MicroRaft**, from its source only:

- Its settings are whole seconds, so the study ran its clock 20 times faster. That left 5 ms of jitter, and a candidate retries without a pre-vote, so split votes repeat.
- A follower that has just voted has no leader, so its next heartbeat tick starts a pre-vote, which the candidate grants. Any election slower than one tick cancels itself.
- Candidate and voter each sync the term twice, on the Raft thread.
- A new leader finds a follower's position by going back one entry for each round trip.

## Decision

MicroRaft. It runs unchanged in the simulation and over our TLS transport, has no threads of its own, and is 0.3 MB instead of 21 MB.
The price is that we supply storage and timers, and call public methods of its `impl` package, so an upgrade needs a new reading of its source. No class is patched.

| what the library does | what we do |
| --- | --- |
| Expects `flush` to block | `RaftJournal` writes on another thread. Votes and acknowledgements wait for the sync, and the leader's own copy counts once it is synced. So a slow disk delays no heartbeat. |
| Times elections as above | `ElectionTimer` decides when to suspect and to campaign. Of two equal rivals only one campaigns. A process's own pauses do not count as its peers' silence. |
| Has one append in flight to a follower, which learns of a commit only from the leader | `AppendPipeline` and `FollowerCommit`, for [distant racks](distant-racks.md). |
| Lets two of four or more voters win a pre-vote, and counts a grant for an earlier term | `PreVoteGrants` holds the grants until a better rival could have answered; see [two racks](two-racks.md#split-votes). |
| Never lowers a follower's match index | A rejection carries the follower's commit index, and the leader continues there. |
| Commits on two of four voters. By our reading, a leader with an uncommitted change to three voters can then be elected without such an entry. | `MajorityCommit` commits on three. |
| Elects the only voter at its start, and commits that term's entry before the sync | The entry is withheld, the node steps down, and `ElectionTimer` elects it. |
| Counts the own vote of a candidate that is no longer a voter | Such a member does not campaign. |
| Terminates a node that replays its own removal, and refuses a learner that was an initial member | We build the membership entry. A leader resigns instead of removing itself. |
| Can move the log's head backwards after a manual snapshot | Only automatic snapshots, every 1,024 entries. |
| Restores a snapshot that changes the member's role before its store is set | The snapshot's members are passed as the initial ones. |
| Does not answer a snapshot older than its commit index | We send a rejection. |
| Logs a failure of the state machine and continues | The broker halts. |

## What failed

- With 400 ms syncs on all disks, one failover took 7 terms. Delaying only the campaign made it 8: the candidate still granted its rival's pre-vote while its own term was syncing.
  Now it also ignores pre-votes until the votes are due, and takes one term.
- The random simulation passed while no founding voter could ever be added again, because the refusal only failed a future. A directed test found that.
- A leader stayed leader beside two emptied voters, since their reports counted as a quorum. A report now counts only with the leader's term.

## Failures inside the library

MicroRaft 0.9 logs an exception of a handler and continues (`RaftNodeStatusAwareTask`), and reports a refused `replicate` only in its future. `RaftMember` now stops the broker at an
exception of the state machine or of `send` (`FailureLatch`), at a refused proposal, and at a terminal status. No trigger is known. An exception in the library's own
code [stops it too](bugs/raft-library-swallows-exceptions.md).
