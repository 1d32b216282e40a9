# A worker was ready without the log

**Found by** an independent tester of the operator's procedures.

**Symptom.** Two minutes after the log had lost its quorum, the workers' `/readyz` still answered 200.

**Cause.** The probe read the worker's membership, and a worker learns of its eviction only from the log.

**Fix.** The probe passes a barrier of the control topic, as a gateway's does.

**Test.** `ReadinessIT`.

**Cost.** One request to the log for each probe. Without the log, the 503 takes up to 6 s.
