# Finished backfills starved a live job

**Found by** an independent tester of client histories. Beside 400 finished backfills, a live job's results took 23 to 54 s.

**Cause.** Each step of a worker first polled three tasks of every job. Every job also counted its backup planning, five times a second, as a step, and such a step precedes any task that has been busy.

**Fix.** While a task has work, `WorkScheduler` spends about a quarter of the time on polls of idle ones. A backfill's planning that finds no backup is no step.

**Cost.** Among very many jobs, new work of an idle task waits up to four times as long as one poll of all tasks takes.
In the tester's script the results now take 0.6 to 1.3 s. The idle jobs still use 0.6 cores of each worker.

**Test.** `WorkSchedulerTest.leavesTimeToLiveTaskBesideManyIdleTasks`.

## Idle live jobs

**Found by** an independent tester of the core. Beside 300 idle live jobs, another job's results took 6.6 to over 100 s.

**Cause.** A worker ran the timers of all jobs before each single step, and applied each control record to all jobs. A close gives every job steps and records, so the cost was quadratic.

**Fix.** After the timers, steps run for four times as long, at most 20 ms and one for each job. The pause between two applications of the cluster state grows with the jobs. A worker with one job behaves as before.
In one run of the tester's script, the results took 1.0 to 1.8 s. The cost of a close is still linear in the jobs.

**Test.** `WorkSchedulerTest.leavesMostTimeToStepsThatAreShorterThanTheTimersOfAllJobs` covers the batching. The simulation charges no time for timers, so it cannot show the bug.
