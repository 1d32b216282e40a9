# Voters with empty, old and corrupt disks

## Problem

Raft assumes that a synced write stays. In an earlier study, both Raft libraries lost committed entries when one voter restarted on an old disk.
The witness of the Kafka brokers advanced a generation every 200 ms, and so missed a shorter rollback. A disk that is old by one write looks exactly like a current one.

## Options

| option | verdict |
| --- | --- |
| Peers witness every write | The write that matters is known only to the peer that may be down. |
| Rejoin under a new ID after each restart | Needs a running quorum, so a power loss of all three needs a second mechanism. |
| Ask all other voters, and filter votes | Chosen: one rule for the first start, a power loss, and empty, old, torn and corrupt disks. |

## The rule (`RecoveryFence`)

Whatever a voter acknowledged or voted for, another member knows too: the leader or the candidate. So a starting voter

1. sends and accepts no Raft message until every member of the longest log's configuration has reported to this very process;
2. adopts the highest reported term, and gives up its vote in it;
3. votes only for a log, its own included, that has reached every other voter's reported position, until its own has.

This only drops messages, which Raft tolerates. Learners must report too, since a promotion can commit on the bad disk and the learner alone.
A position counts at the lowest value reported, because a peer may drop an unsynced tail that no candidate could reach.

The journal therefore need not tell a torn write from corruption: it keeps the intact prefix. It notes an intact frame after a bad one only so that a single voter, or two damaged ones, refuse to continue.

## What it costs

Two voters cannot resume without the third if one of them has restarted. No protocol can do that safely: the restarted one may have forgotten an entry that only the third has. Three things narrow it:

- **Volatile memory as a witness.** After each sync, and before any message depends on it, the voter writes the frame's number to `/dev/shm`. That is exact, needs no sync, is in no backup,
  and vanishes at a reboot instead of going stale. A witness on a second disk would add a sync to every commit.
- **Removing a voter after 2 minutes of silence.** Then every commit is on both remaining disks, and either may reboot. The price is that the absent voter cannot stand in for one of those two
  before it has been added again. If it has rebooted, it could not have anyway.
- An empty broker at the lost one's address counts as the one bad disk. `--trust-disk` is the last resort.

## Evidence

`OrderedFaultTest` runs 42 faults for each seed, on three brokers or on five with drains. Seeds 1000 to 1499 passed (`-Dordered.firstSeed=1000 -Dordered.seeds=500`).

| deliberate defect | seeds of 12 that failed |
| --- | --- |
| an intact disk counts as current | 2 |
| a blob is acknowledged at one copy | 2 |
| no scrubbing | 1 |
| no deduplication | 12 |
| votes and acknowledgements do not wait for the sync | 0, and 4 after adding a fault that slows two disks before the third rolls back |

## Two faults found in review

**Ready without its blobs.** The count of missing blobs came from a sweep every 500 ms, so a voter on an empty disk was ready between its
catch-up and its next sweep. A simulation that emptied each voter as soon as the previous one was ready failed to read its records, and the
first ready voter held 0 of 20 blobs. On real clusters the block store's own catch-up of a second or more hid this. A voter now waits for a
complete sweep at or after the leader's log index.

**Split votes on slow disks.** That change moved the timing of `OrderedLatencyTest`, which then failed. The tie-break between two pre-votes lasted 300 ms
from the suspicion of the leader, and disks with 400 ms of latency started both after it. It now starts again with the first pre-vote.
Elections that took 2 to 5 terms fell from 5 of 40 seeds to 0.

## A deadlock of pre-votes

The first 30,000 seeds of [the whole product on the brokers](simulation.md#the-production-brokers) had one in which no leader was ever elected again. An isolated
leader kept the longest log in term 7, while failed elections took the others to term 10, and one of those lost its disk. The fence then admits only the old leader,
whose pre-vote for term 8 both refuse. MicroRaft ignores the term in that refusal. `RaftMember` now adopts it. `OrderedFaultTest` had passed 500 seeds without finding this.

## Power losses on three machines

Three 8-core VMs with TLS, each with a broker, a gateway and two workers, took 200,000 readings/s at d05cbc0. Each power loss dropped unsynced writes, and the witness was deleted. First one machine lost power.
Then another did, 8 s later the other two, and one of those returned with an empty broker directory. Then all three did. All 40,200,000 acknowledged readings were in the 312 exact windows, with no violation.
The slowest result took 15.7 s, the outage included.
