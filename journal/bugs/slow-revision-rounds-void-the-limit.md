# Slow revision rounds voided the limit of concurrent rounds

**Found by** the independent tester of the core. After 21 minutes of faults, 272 windows stayed inexact on saturated workers.
The tester reduced it to a job with 40 queries whose worker is down for 220 s, with one late record a second.

**Cause.** `RoundAdmission` stopped counting any round after 5 s, so that one with lost input blocks no later one. Under load, every round takes longer,
so eight more started every 5 s. Each has its own mergers and batches, which every step visits, so none finished and live windows fell behind too.

**Fix.** The timeout applies only to a round that the control topic shows as blocked: it has an oversized window, or a pane is lost between
the start of its first window and its position. No other fix was tried. The earlier removal of the outbox's rescans did not suffice.

Real processes, several clusters at once on four cores of a loaded machine, one run each. Times count from the workers' return.

| code | partitions, fan-in, workers | outage | outdated windows | outcome |
| --- | --- | --- | --- | --- |
| before | 48, 64, one of 1 GB | 220 s | 8,800 | none revised in 300 s |
| after | 48, 64, one of 1 GB | 220 s | 8,800 | all exact after 163 s |
| after | 12, 2, one of 1 GB | 220 s | 8,800 | all exact after 92 s |
| after | 12, 2, three of 512 MB with only C1 | 220 s | 8,800 | all exact after 93 s |
| after | 12, 2, one of 1 GB | 480 s | 19,200 | all exact after 141 s |

**Cost.** Later rounds now wait for the report of a loss, which takes 30 s for a missing manifest.
Blocked rounds are still unlimited in number, and each step visits them. The original history, with its 41 job updates, was not run again.

**Test.** `RevisionBacklogTest.admitsNoFurtherRoundWhileEightAreSlow` saw 40 rounds instead of 8.
`admitsRoundBehindRoundsWithLostInput` fails if no round ever times out.

[A later fix](lost-input-blocks-revisions.md) removed the timeout, and limited the blocked rounds.
