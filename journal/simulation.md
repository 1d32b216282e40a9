# The deterministic simulation

## Problem

The faults that break a promise are coincidences: an append that lands after its seal, a gateway that is one record
behind. A real cluster meets a few hundred faults an hour and cannot repeat one. `core` has no threads, sockets or clock,
so the same classes can run in a loop that we control.

## What is the right answer?

After an unknown reply a row may be counted or not, and separately in each pane and log partition.

| option | |
| --- | --- |
| Check only windows whose rows all have definite replies | Skips the windows that faults touch. |
| Search for a subset of the uncertain rows that fits | Exponential, and a subset that happens to fit hides a bug. |
| Give each row an ID, and read from the log which IDs precede the seal | Chosen. Replies are checked against that set, and results against a naive evaluation of the rows as the producer sent them. |

The third option trusts the block decoder for one column. Values, deduplication, windows and rankings are the oracle's own.

## Making it find something

The first 4,000 seeds all passed, which said little: they had 114,434 exact versions and only 564 approximate ones,
because replay takes no simulated time. We then ran it under JaCoCo and added what it had never reached.

| never reached | added |
| --- | --- |
| restored state in use for long | seeds that stall replay until the faults end, with lossy backup settings: 2,683 approximate versions in 8,000 seeds |
| snapshots and trims of the results topic | a retention of 3 s, and bursts of late duplicates |
| the ledger's trim, after 11 minutes | one seed in 1,000 lasts 20 minutes |
| the limit on open panes; backups that omit light keys | one job in 500 is a fast or unsorted bulk backfill |
| the end of a time slice in mid-step | a clock that stalls for 5 ms at every 401st reading |

Each seed enables a random subset of the fault kinds, since with all at once the cluster is mostly just down.

## What it found

No seed has produced a wrong value or a bound that misses the true value. The first three bugs below were found by checks
that were added after those first runs: on trimming, on placement, and on the kind of error that a client gets. The fourth came from
the check that a retry gets the same answer.

| first seen | bug | fix |
| --- | --- | --- |
| 3 of 8,000 seeds | The input of an idle job stayed untrimmed. Only a root merger that had received a partial trimmed, and it never repeated a trim, although a stale offset lookup trims too little without an error. A full log would have refused input for good. | The assigned root trims, and again every 30 s. |
| 4 of 6,000 | After a job was deleted and submitted again, a gateway that was behind resolved the name to the old job and then answered 404. | Only name resolution, which passes a barrier, answers 404. A job that vanishes during a request gives 503. |
| 1 of 75,000 | A worker folded its demotion and a move back to it in one step. It kept the partition but never reported ready as successor, so a drain never ended. | The role is read from each new assignment. `DrainTest` repeats it. |
| 1 of 75,000 | The ledger's clock stepped back by over a minute. One gateway rejected current rows as `future`; another, still on the old time, admitted the retry without a barrier. Rejected rows were counted. | At first the future limit followed the highest append time of the last minute. The rule in [closing-windows](closing-windows.md) replaced it, and depends on no duration. |

It missed one that the history checker found on real processes: a restarted gateway answered 404 for a second. The
simulated poller had treated every error as a reason to retry. It now checks the kind of error, which is how the second
bug above turned up.

Some failures were the simulation's own. Jobs with a replay limit of 200 rows a second missed the 5-minute deadline, after
2,101 duplicates of one block and after 20 minutes of stalled replay; with a longer deadline both became exact. A job
whose own limit needs more than 4 minutes for one pass over its input now gets that time and one more minute. Every other
job keeps the 5 minutes.

After these fixes, 30,000 seeds passed at commit f261ec8 before that run was stopped.

A run of 100,000 seeds at commit ef20934 failed on two. Both were bugs in the product, and no check was changed.
Each seed passes at that commit with its fix applied.

| seed | bug | fix |
| --- | --- | --- |
| 18645 | A retry was answered `late` although its rows were counted. The gateway read the seal from the control topic while its fold of the ledger was behind: sealed at 406 s, closed at 402 s, rows at 402.4 s. It had not folded the first attempt's commit, which preceded the close. The full disk in the trace was unrelated. | A `late` answer waits for both the seal and the gateway's own fold of the close. `AcknowledgementTest` repeats it. |
| 66227 | A job was submitted while the ledger leader's clock was 67 s ahead, so current rows looked like a backfill. Input ended before the clock was corrected, no entry evaluated the mode again, and the last windows stayed open. The windows that kept closing in the trace were another job's. | A gateway writes entries while its own clock says that the job is live; see [wrong-clocks](wrong-clocks.md). `LiveClosingTest` repeats it. |

With broken links and cut-off input added, seeds 100,000 to 114,999 passed, and then seeds 0 to 99,999 at b180e0b in one run.
Its last seed kept one core busy for about 8 minutes after all others had finished.

## Planted bugs

The lowest seed that failed, in runs that stopped at the first failures:

| bug | seed | check |
| --- | --- | --- |
| no deduplication | 0 | an exact value differs |
| partial counted twice | 0 | an exact value differs |
| read without barrier | 5 | a page omits a version that another client has seen |
| bound rounded inward | 18 | a bound misses the true value |
| acknowledgement before `Commit` | 94 | an acknowledged row follows its seal |

## Speed

A seed simulates about 22 s. The profile is flat: the workers' jobs take 37%, the gateways 17%, membership 14% and the oracle 10%.
Planning does not appear among the top 70 methods, so plans are not cached. Heartbeats are answered without a step of the event loop,
because they are most of the messages.

## The production brokers

The model of the log gives each append its own offset, and so hid a bug that needs the block store's constant one. Every fourth seed now runs `BrokerLog`, Raft and the
stores. The choice follows from the seed's number, so the other seeds kept their traces.

The checks read blocks and manifests from the model. Decoding the simulated disks instead would trust the code under test, so each append is copied to the model as it is submitted.
That makes "an acknowledged row is in the log" trivial on these seeds; a loss shows as a window that never becomes exact.

| seeds | outcome |
| --- | --- |
| 6,000 | 11 failed through a fault of the workload, a future row in a daily window. One, with 1,000 workers, was late (seed 6210734 at 93e6da1), probably because a broker was charged a worker's 20 ns for each byte. The rows below charged the measured 2 ns. A review found that less strict, so the 20 ns are back, and such a seed can fail again. |
| 24,000 | One [deadlock of pre-votes](voter-recovery.md#a-deadlock-of-pre-votes) |
| 12,000, a fifth of them with overlapping faults of brokers | 0 violations in 104,651 faults of brokers |
| 14,000, with job updates and late records | 0 violations, after fixes to both features |
| 6,000, with the offset bug put back and `ResetOffsets` disabled | One seed caught it |

An 8-core VM runs about 20 such seeds a second.
