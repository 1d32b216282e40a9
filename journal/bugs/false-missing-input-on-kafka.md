# With Kafka as the log, unreachable replicas can cause a false `missing_input` (open)

**Found by** the independent tester of the core, once. Two Kafka brokers restarted while the third had corrupt input. One status was `degraded`, with `missing_input`
for 8 s of event time. Nothing was lost, and the windows became exact.

**Cause, from the code and the worker's log.** A worker confirms a loss once a repair's cursor [awaits no quorum](partition-reports-missing-input.md). `KafkaCursor` never awaits one,
so four attempts on one corrupt replica count as a loss.

**No fix was built.** The cursor would have to track which replicas have answered for the damaged offsets. Its router knows only the live ones.
Waiting for every assigned replica would hide a real loss while a broker is down.

**Test.** `LogFetcherTest.awaitsQuorumWhileNoReplicaAnswers` is expected to fail. It shows the cause on a real Kafka; the false status itself was not reproduced.
