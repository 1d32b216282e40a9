# A cancelled job's sink overwrote the next job's results

**Found by** the independent tester of the clients and connectors. A sink's gateway was paused for 6 s, while its job was cancelled and submitted again with corrected input.
It then committed its batch, and up to 33 keys ended with the cancelled job's value, also under `read_committed`.

**Cause.** The transactional ID has the job's ID, so nothing fenced a cancelled job's writer.

**Fix.** Before a job's first write, its sink fences those transactional IDs of the cluster's retired jobs (the last 4,096) that exist on its Kafka. The job's name does not matter.
A stale session could obtain a new epoch after that, so every session passes a control barrier after `initTransactions`, and ends if its job is gone.
An unauthorized ID is skipped, because its writer cannot commit either.

**Rejected.** An ID from the job's name and topic breaks ACLs for the documented ID, and leaves an earlier release's transaction open.
It lets a stale gateway fence the new job, lets two clusters with one topic fence each other for ever, and misses a renamed job.

**Cost.** One more barrier for each session. A sink without a stored position describes the retired IDs, and fences the existing ones in turn; a gateway process does that once for each ID.
Kafka before 3.0 cannot describe them, so all are fenced there. An independent tester ran the fence on Kafka 2.8.2, 3.6.2 and 4.4.0, with the documented ACLs and across an upgrade.

**Test.** `KafkaSinkIT.fencesOnlyTheWriterOfTheCancelledJobBeforeWriting` failed before. `CancelledSinkTest` covers the late session, a revoked grant and 4,096 retired jobs.
The tester's case failed in two of two attempts before, and in none of three after.
It also passed three times with the gateway paused at the start of its session.
