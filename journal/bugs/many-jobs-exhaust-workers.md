# Many jobs ended the workers

**Found by** a model that tested the system's limits. About 220 jobs with an `IN` list of 1,300 IDs ended workers of 96 MB, also after a restart (`many-jobs-exhaust-workers`).

**Cause.** Every node holds every job's file, plan and placement, outside the memory pool, and nothing limited their total.

| job | JSON | live heap |
| --- | --- | --- |
| an `IN` list of 1,300 IDs | 345 KB | 374 KB |
| 64 queries | 175 KB | 202 KB |
| 6 queries and 600 partitions | 18 KB without the placement | 52 KB |

**Fix.** `JobSizes` measures jobs by their JSON. A gateway refuses a submission or update that would take the total above a twelfth of its own heap or of any worker's.
A worker reserves four times the total beyond 2 MiB, for the state and the copies of a snapshot; the factor for the copies is from reading the code.
The control topic does not have the heaps, and adding them would change a stored format. So a gateway asks each worker once on the status channel, and only once the total exceeds 2 MiB.

**Test.** `JobSizeLimitTest`.

**Cost.** Workers of 96 MB take about 22 of the largest jobs, where they ended at 220, or about 900 small ones.

**Still open.** A worker that joins later with a smaller heap is not refused, and no other gateway's heap is known.

## Concurrent requests at several gateways

Each gateway counted only its own pending requests, so two of them admitted eight jobs where six fitted. Updates did the same.

| option | verdict |
| --- | --- |
| The submission carries its limit, and the control state machine refuses it | Not built. An update is decided in its job's ledger, so the control topic cannot refuse it. |
| Delete a job that turns out to exceed the limit | Not built. The nodes already hold it by then, and an update cannot be undone. |
| **Reserve the size in the control topic first** | Chosen. A request counts the reservations before its own (`JobSizeReservations`). |

The version's own record releases its reservation. So does a failure of the request, or a timeout of 60 s if its gateway has failed.
Snapshots omit the reservations, so a gateway that starts from a snapshot written during a request does not count that request.

**Cost.** One small control record. There is none while a gateway's pending requests take at most 128 KiB and all jobs at most 2 MiB, so each gateway can exceed the limit by 128 KiB.

**A regression of the first version**, found by a model that tested this fix: a retry counted the reservation of its own paused attempt and got 400, and that attempt then created the job.
The attempts of one `Submission-Id` now share a reservation, and a request that only other reservations keep out gets 503.
