# Kafka no longer holds the log, and an import replaces it

**Problem.** A client cannot tell that Kafka has lost an acknowledged append from all topics ([the argument](bugs/lost-commit-on-kafka.md)), so an exact result could be too low. Kafka as the log caused ten of the
README's known issues, and needed about 4,000 lines: its own fetch client, replica moves, a ledger audit, offset padding and a second clock protocol.

**Decision.** Delete all of that. A node that is pointed at Kafka exits, and names `ridethrough log import`. `cluster start` and `join` refuse before they rewrite `cluster.json`, so the earlier release can still open it.
Stored `ResetOffsets`, `VerifyHistory` and `ConfirmClock` commands still apply.

## Options for the import

| question | chosen | rejected |
| --- | --- | --- |
| Who copies? | A command that is a client of empty brokers. Its refusals appear in the operator's terminal. | A broker option, as in [the migration from 0.1.0](log-migration.md). That copier has to run in the brokers because they hold the disks. Here it would need the option in `cluster.json`, and each refusal would end a broker. |
| What keeps nodes off a partial copy? | The import creates its topic and then looks for the control topic. A node does the reverse, so one sees the other, and the node waits. | Creating both topics in one command. On a used cluster that leaves a marker, which a repeat would take for its own. |
| How is it repeated? | The first record of the import's topic is the plan, with topic IDs and end offsets. Ordered topics continue at their end, and input at a stored offset. | Deleting the partial copy. It needs no stored plan, but a paused second import could delete a log that is in use. Appending all input again is correct, but the copies count towards `max_log_size`. |
| How is a running old node found? | End offsets are compared before and after the copy, and the gateways in the control topic are probed. | Offsets alone. An idle gateway moves none. Fencing Kafka would end the way back. |
| What about a ledger that has lost a commit? | Refuse the job. `LedgerCheck` compares the ledger with its newest snapshot, the control topic, and every notice and manifest in the input. | Marking the windows `unavailable`, as the audit did. Such a job never trims its input again. The audit also read only the end of the input. |
| Which reader? | `KafkaConsumer`. At a corrupt batch or an offset gap the operator stops that leader. | Keeping the fetch client that reads other replicas, for one run. |

Input goes through Raft only if the ledger still has to convert version 1 blocks, which depend on their order. The control topic is copied from its newest snapshot, since a lost trim can expose unreplicated records before it.

## Tests

`ImportPlannerTest` has the refusals, and accepts every stored sample of the releases. `LogImportTest` stops the import after each of its requests to a real broker, and repeats it.
`LogImportIT` starts Kafka on a directory that 9f0999b9 wrote. Its results have the longest retention, ten years, so the sample must be written again in 2037.

Each release also ran two jobs on one Kafka broker, one over HTTP with a sink and one with a source, and was killed under load. Except in the last run, the import was killed four times.
Afterwards every window was exact with the expected count, earlier results kept their versions, the last 25 batches got their first response again, and the sink had every window and repeated no version.

| release | HTTP rows | Kafka messages | Kafka's directory | last attempt of the import |
| --- | --- | --- | --- | --- |
| 312b88b | 3.6M | 128,000 | 34 MB | 3.8 s |
| 37541fa | 4.6M | 154,000 | 43 MB | 3.7 s |
| 9f0999b9 | 10.9M | 410,000 | 39 MB | 6.6 s |
| 9f0999b9, with `allowed_lateness` | 2.2M | 115,000 | 23 MB | 8.6 s |
| 9f0999b9, with an open daily window | 25.8M | 133,000 | 203 MB | 5.9 s |

These are single runs, onto three brokers on a busy machine.

## What went wrong

`DeferredLog` seemed only to wait until the kind of log was known. It also exported `ridethrough_fetched_bytes_total`, which `ClusterCommandIT` then missed. `MeteredBrokerLog` has it now.

## Limits

- A batch that Kafka lost from both the ledger and the input before the import is not detected. It was already lost.
- A gateway that the importing machine cannot reach is not detected while it is idle. If it writes later, repeating the import reports that.

These outside scripts keep the log in Kafka, and are now refused on purpose: `own-kafka-backlog-deadlock`, `one-kafka-clock`, `trimmed-input-counts-towards-limit`, `single-replica-topics`,
`replica-removal-loses-log`, `two-replicas-on-kafka-3` and `node-exits-during-reassignment`.
`verification/run faults --kafka` is gone, and its recorded runs are in `benchmarks/results/faults.jsonl` at 9f0999b9. `--source kafka` remains.
