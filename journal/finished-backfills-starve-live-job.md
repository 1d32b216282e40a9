# Finished backfills starved a live job

**Found by** an independent tester of client histories. Beside 400 finished backfills, a live job's results took 23 to 54 s.

**Cause.** Each step of a worker first polled three tasks of every job. Every job also counted its backup planning, five times a second, as a step, and such a step precedes any task that has been busy.

**Fix.** While a task has work, `WorkScheduler` spends about a quarter of the time on polls of idle ones. A backfill's planning that finds no backup is no step.

**Cost.** Among very many jobs, new work of an idle task waits up to four times as long as one poll of all tasks takes.
In the tester's script the results now take 0.6 to 1.3 s. The idle jobs still use 0.6 cores of each worker.

**Test.** `WorkSchedulerTest.leavesTimeToLiveTaskBesideManyIdleTasks`.
