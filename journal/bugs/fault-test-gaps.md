# Fault tests that could not fail

**Found by** an independent review of the tests. Each row let a run pass although a promise was broken.

| gap | now | test |
| --- | --- | --- |
| Any 503 or missing reply was excused, and a stream's 500 was retried silently. | A failure must overlap a fault. During a fault of one rack, some gateway must serve a read within 15 s. | `RequestHistoryTest` |
| The reason `unknown` was accepted in any answer. | It only marks an anonymous batch without an answer, which counts as a failed request. | `IngestHistoryTest` |
| `late` was excused for 60 s after a producer's timeout. | It is excused until a watermark is stored that no close can have passed. | `IngestHistoryTest` |
| A rejected record could count if another attempt had no answer. | It never may, here or in the simulation: the first committed attempt decides the answer. | `OracleTest`, `SimulationTest` |
| `check` passed on a cluster that stayed degraded, and `faults` allowed 5 minutes for each of four stages of a recovery. | `check` reads the placement and the brokers. All stages share 5 minutes. | `RecoveryIT` |
| A run without an approximate version checked no bound. | `faults` adds losses of workers until one appears, and fails after eight. | `FaultsIT` |
| Revisions before the final one had a range, and no deadline. | A second job groups by record ID, so each revision lists its records, and each late record has a deadline. | `RevisionHistoryTest` |
| The last windows of a Kafka source or backfill did not have to become final. | The Kafka load goes on for the lateness, and a backfill ends with `POST /watermark`. | `FaultsIT`, `RecoveryIT` |
| Late readings were removed from the end of the Kafka load after 72 violations. | The oracle had not counted them, so the check was wrong. They are back, and it counts them. | `FaultsIT` |
| `FaultsIT` had one fault at a time, no delay check and only producers that hedge. | A second node is killed or paused during a fault, delays are checked, and one producer does not hedge. | `FaultsIT` |
| Without namespaces, network faults were dropped. | `faults` refuses the run. `FaultsIT` runs the others, and is then reported as skipped. | none |

## Choices

- **Delays in CI.** Other tests share the cores and the disk, and the cluster has no warm-up, so 2 s for every window would be unsound. `FaultsIT` holds every window
  to 15 s and the median to 2 s, and allows a minority of failed requests. Without `--shared-machine`, every window and request is checked.
- **Revisions of the main job** still have only a range. No promise says which late batches a revision counts, and finding them from sums is a subset-sum problem.
- **Overlapping faults in two racks** are beyond the timing promises, so their 15 s begin at recovery. Every second overlap stays in one rack, if that rack has another node.

**Cost.** About 3 minutes of one test JVM.
