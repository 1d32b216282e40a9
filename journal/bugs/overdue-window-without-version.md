# Two ways in which an overdue window got no `unavailable` version

**Found by** the developer, after an independent tester had once seen four windows without a version for 15 to 19 s, under faults on saturated cores. Whether either was the cause of that is unknown.

| cause | fix | real processes |
| --- | --- | --- |
| The control topic learns that a job is live with its next close. If a producer held the first window after a backfill, there was none. | Gateways also use the ledger's mode. | No version after 15 s before, and one after 13.2 s now. |
| The deadline of a closed window depended on `closed_at`. On Kafka, that is the clock of the ledger's leader, and one that was ahead made the close seem late. | The deadline counts from the time at which the gateway saw the close, if that is earlier. | With a leader 40 s ahead and no worker, 58 s before, and 13.2 s now. |

The first was found by reading, and the second by a temporary random search. That ran overlapping kills, power losses, pauses, partitions and clock jumps in one rack, with failures of all workers,
stalled producers and job updates, on the production brokers and on the model of the log. It read each window 15 s after its end. With both fixes, none of 17,518 windows in 575 seeds lacked a version.

**Cost.** None measured. `closed_at` itself is still by the leader's clock.

**Test.** `HeldWindowTest.publishesFirstWindowThatIsHeldAfterBackfill` and `publishesClosedWindowByItsDeadlineIfClockOfLogIsAhead`.
