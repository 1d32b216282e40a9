# One job's deleted topic kept restarted gateways unready

**Found by** the author of [an earlier fix](log-topic-created-automatically.md) and its tester. On Kafka, a job lost its input or ledger topic. After a restart, every gateway answered `/readyz`
with 503 until that job's cancel. The other jobs worked for direct clients, but a load balancer would have sent them no requests.

**Cause.** A gateway was ready only once it had applied the ledger of every job.

**Fix.** It is also ready if it has applied one ledger, and the remaining jobs have read nothing for 30 s. A slow catch-up still delays it. The remaining jobs are handled like one that has just been submitted.

**Test.** `IngestReadinessTest.becomesReadyForOtherJobsIfOneJobHasNoTopics` failed before.

**Cost.** If the log stops for 30 s during a gateway's start, the gateway may afterwards be ready before it has applied all ledgers.
