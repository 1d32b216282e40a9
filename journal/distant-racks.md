# Acknowledgements across distant racks

## Problem

With racks as zones or sites, an acknowledgement took about four round trips, and at 150 ms results missed their 2 s. One round trip stores the blocks. The ledger's entry took the rest:

| step, for a gateway outside the leader's rack | round trips |
| --- | --- |
| gateway to leader | 0.5 |
| waiting for the previous append, since MicroRaft has one in flight to each follower | 0 to 1 |
| replication | 1 |
| the commit's way to the gateway | 0.5 |
| waiting for the next long poll of a distant voter | 0 to 1 |

## Options

| option | verdict |
| --- | --- |
| Append the commit together with the blocks | A commit would no longer prove that its blocks are durable. |
| Send the unacknowledged entries again with each new one | The bytes grow with the square of the delay. |
| Pipeline appends (`AppendPipeline`) | Chosen, for a follower whose acknowledgements all take 10 ms or more. Near ones keep one append in flight, which batches better. |
| Let a follower commit (`FollowerCommit`) | Chosen. Of three voters, the leader and any follower are a majority, so the leader announces its syncs. |
| Read from the voter in the own rack | Chosen. A cursor tries it every 2 s, and at once after it has lost a race. |
| Followers of five voters exchange their acknowledgements | Would save half a round trip for 12 more messages with each entry. Not built. |

A follower commits only an entry of the present term that it has synced. The leader announces nothing while a change of the members is uncommitted.

## Numbers

`DistantRacksTest`, in simulated time: the worst append of three concurrent clients, until it is read back.

| voters, round trip | before | pipeline, follower commit and a probe every 2 s | also an early commit index and a probe after a lost race |
| --- | --- | --- | --- |
| 3, 70 ms | 3.1 round trips | 2.9 | at most 1.5 |
| 3, 150 ms | 3.4 | at most 1.3 | at most 1.3 |
| 5, 70 ms | 3.5 | 2.9 | at most 2.5 |
| 5, 150 ms | 3.9 | 2.6 | at most 2.3 |

The changes were not measured one by one. Real processes in three racks behind a delaying proxy, at 20,000 readings/s, one run of 15 s each, on a heavily shared machine:

| round trip | median acknowledgement, before and after | median result delay, before and after |
| --- | --- | --- |
| 70 ms | 248 and 159 ms | 1,167 and 883 ms |
| 150 ms | 621 and 320 ms | 2,798 and 1,315 ms |

A gateway still writes one ledger entry at a time, so concurrent requests can wait for up to one more round trip.
