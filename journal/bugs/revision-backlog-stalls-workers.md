# A backlog of revision rounds saturated the workers

**Found by** the independent tester of client histories. After a worker outage of 100 s with one late record a second, no revision appeared in 5 minutes.

**Cause.** A worker ran all rounds at once, one partition after another, so none finished. Every outbox scan listed all rounds for each entry, and every step of emission
computed the complete windows of the whole cache for each round.

**Fix.** `RoundAdmission` runs the eight oldest rounds, and partitions emit in round-robin order. A round stops counting after 5 s, since one with lost input would otherwise block all later ones.
The oldest round is found without listing the others, and completeness is tested only over a task's own windows. The first attempt lacked that last change, and still failed the test.

Limiting the rounds in the control state machine was rejected: nodes of two releases would number them differently.

**Cost.** While no round finishes, a worker starts at most eight in 5 s.

**Test.** `RevisionBacklogTest.revisesAllRoundsOfWorkerOutage`. Simulated time omits computation, so it limits allocated bytes. Its 300 rounds now take 34 s of simulated time.
