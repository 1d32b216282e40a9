# Kafka can serve a former leader's records below a trim of the ledger

**Found by** a review of the [two faults of Kafka](../stopped-replica.md) that 0.1.0 patched in its own brokers.

| fault | on an unmodified Kafka |
| --- | --- |
| A follower stops after a trim inside a batch. | Every topic is trimmed only at the start of a batch (`KafkaLogTest.trimsOnlyAtBatchBoundaries`). |
| A crash undoes a trim, and a former leader serves its unreplicated records at the trimmed offsets. | A starting gateway repairs its state, as described below. |

**Symptom.** In the simulation, a gateway that started on such a ledger omitted an acknowledged batch from its window's manifest. In two runs with a worker, one of which restarted it, that window was `unavailable`.
The case was not run on a real Kafka. There it needs a trim offset within the unreplicated records, so a former leader that was away for the ledger's retention of 11 minutes, and a crash within a minute of that trim.

**Cause.** A starting gateway applies all entries from the oldest snapshot on, because snapshots omit most answers. It did not compare its state with the later snapshots.

**Fix.** With Kafka as the log, a gateway keeps the last 1,024 ledger records until its first entry. At each snapshot's last fragment, it decodes the snapshot, applies the entries since
its base, and compares the encoded result with its own state. If they differ, it logs a warning and takes the snapshot's state, with its own table of answers.
Every trim offset is a snapshot's base, so a snapshot follows all such records. Starting at the newest snapshot was rejected: it loses the answers of the last 10 minutes.

**Cost.** One decoding and two encodings for each retained snapshot, at a gateway's start. The built-in log compares nothing, and no format changes.

**Limits.** No comparison is made for a snapshot of an earlier format, for one that completes over 1,024 records after its base, or by a running gateway that is 11 minutes behind.
The table of answers keeps those of unreplicated entries until they expire. They are older than its 10 minutes, but `allowed_lateness` can retain them for longer.

**Test.** `DivergedLedgerTest.countsEveryRowAfterUnreplicatedEntryReplacesTrimmedCommit` failed before. `keepsAnswerThatSnapshotsOmit` fails if the table of answers is not kept.
With the comparison forced on throughout the ingest, lateness, update and format simulations, it ran 673 times, and found a difference only in those two tests.

A reviewing tester then killed gateways for 15 minutes on three Kafka brokers, also after the ledgers were trimmed. No healthy state differed, and counts, rejection counts and the answers to 780 repeats were right.
A shorter run with job updates and a Kafka source also passed. A comparison took about 4 ms.
