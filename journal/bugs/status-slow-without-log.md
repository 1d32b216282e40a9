# `cluster status` took 3 s for each worker while the log was down

**Found by** the tester of [the workers' readiness fix](worker-ready-without-log.md).

**Symptom.** With six workers and a dead broker, the command took 25 s. Commit 37541fa takes under 6 s.

**Cause.** A worker's probe now waits for the log, and the command probed one node after another, each until its timeout of 3 s.

**Fix.** It probes all running nodes concurrently. The commands that start nodes wait for every node in any case.

**Test.** `ReadinessProbeTest.probesAllNodesConcurrently` fails with sequential probes.

**Cost.** The rows appear together, after the slowest probe.
