# Revisions with lost input stopped other revisions, and live results

**Found by** an independent tester of the revision fixes, by reading. The developer found the last row while reproducing the others. All need a block that is on no replica.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Live results fell behind without end. | Each late record for a lost window started a round that never finished, and every step visits all rounds. | A worker admits only the eight oldest blocked rounds. | `limitsRoundsWithLostInputUntilItReturns` |
| Slow rounds exceeded the limit of eight. | One lost pane between a round's first window and its position let it time out. | A round counts until all its windows need a lost pane or are oversized. The timeout is gone. | `countsSlowRoundsWithOneLostWindowAgainstLimit` |
| No intact window was revised. | Other partitions' partials of the lost windows filled the limit, above which only the oldest window ran, and that one was lost. | The oldest window that needs no lost pane runs too, and mergers admit it. | `revisesWindowsBehindLostOnesAbovePartialsLimit` |
| Lost ranges beyond a partition's first 4,096 were not reported, so flow control would wait for them. | The report was truncated. | It fills the smallest gaps instead. | `LossReporterTest` |
| A window stayed outdated, and in `missing_input`, after its input had returned. | Every retry read the first lost range of the same three log partitions. | Retries take the ranges in round-robin order, and follow after 1 s once one has returned. | `revisesWindowsWhoseInputReturnsWhileEarlierInputStaysLost` |

The methods are in `RevisionFlowControlTest`.

On real processes, a job with 40 queries and 48 partitions on one worker lost all its input, and got a late record for each of 150 lost windows.
Before, `exact_until` was 84 s behind after 165 s, and falling further. Now it stayed within 2 s, and an intact window was revised after 13 s.
The worker was still 85% busy once it knew all 150 lost ranges. In another run, on cores that two other clusters and a simulation saturated, it fell behind,
and had not begun to catch up 2.5 minutes after that load had ended. Twelve thread dumps showed no hot spot, and the cause was not isolated.
The other rows were reproduced only in the simulation.

**Failed attempt.** An end-to-end test with 4,200 lost ranges did not finish in 100 s, with or without the fix, since each range takes a scan.

**Cost.** A pane also holds the late rows that arrived during it. So a window counts as blocked if a pane within the allowed lateness after it is lost, even while a worker still has those rows.
Behind eight blocked rounds, its revision now waits for the input, as it did after any takeover.
While partials of lost windows fill the limit, other windows are revised [in order](revisions-above-partials-limit.md).

## The busy worker

The simulation reproduced it with 40 queries, four partitions and 150 lost ranges. Blocked rounds never finish, and everything derived from them was computed
again several times a second. With a round for each range, `selectUnblockedWindows` took 88% of the samples. Restricting it to each round's span did not help,
because two hours of lateness span all ranges.

A round's unblocked windows, an operator's unread times and the input floor are now cached until their inputs change. The outbox and the mergers skip unchanged rounds.

| allocation for ten windows, in `addsLittleWorkForRevisionsThatNeedManyLostRanges` | before | after |
| --- | --- | --- |
| no lost input | 0.17 GB | 0.17 GB |
| one round | 2.4 GB | 0.3 GB |
| 150 rounds | 13.3 GB | 0.37 GB |

The whole simulated cluster now takes about 45 ms of CPU a second in both cases, against 20 without lost input. The test closes its windows explicitly.
A live variant, measured soon after 450 s without a worker, took 130 to 230 ms. The run on real processes was not repeated.
