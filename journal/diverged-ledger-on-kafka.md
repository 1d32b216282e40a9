# Kafka can serve a former leader's records below a trim of the ledger (open)

**Found by** a review of the [two faults of Kafka](stopped-replica.md) that 0.1.0 patched in its own brokers.

| fault | on an unmodified Kafka |
| --- | --- |
| A follower stops after a trim inside a batch. | Every topic is trimmed only at the start of a batch (`KafkaLogTest.trimsOnlyAtBatchBoundaries`). |
| A crash undoes a trim, and a former leader serves its unreplicated records at the trimmed offsets. | Open |

**Symptom.** In the simulation, a gateway that started on such a ledger omitted an acknowledged batch from its window's manifest. In two runs with a worker, one of which restarted it, that window was `unavailable`.
The case was not run on a real Kafka. There it needs a trim offset within the unreplicated records, so a former leader that was away for the ledger's retention of 11 minutes, and a crash within a minute of that trim.

**Cause.** A starting gateway applies all entries from the oldest snapshot on, because snapshots omit most answers. It does not compare its state with the later snapshots.

**No fix was tried.** Starting at the newest snapshot would lose the answers of the last 10 minutes. A comparison needs the state at each snapshot's base, which precedes its fragments.

**Test.** `DivergedLedgerTest.countsEveryRowAfterUnreplicatedEntryReplacesTrimmedCommit` is expected to fail. The same case with the right entries passes.
