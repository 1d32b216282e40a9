# Tests that were weakened after they failed

An independent review of the history listed these changes. Someone who had written none of them checked each.

| change | finding | now |
| --- | --- | --- |
| The simulation's deadline grew with a job's replay limit (f261ec8, d129f95). | Some extension is unavoidable: 40,000 rows at 100 a second take over 5 minutes. But it counted every row ever stored. | [The limit now yields to the 5 minutes](slow-recovery-under-replay-limit.md), and the extension is removed. 2,500 new seeds passed without it. |
| `DelayChecker` had no deadline for final versions. | A window could become final at any time before the run's last timeout. | 5 minutes from the end of the lateness or the last repair, checked in `FaultsIT`. [Earlier revisions](fault-test-gaps.md) have a deadline too. |
| Five seeds that had failed were in no test. | All pass, but a seed's faults change with the code, so that proves no fix. The cause of 6210734 remains untraced. | All are in `SimulationTest`. 6210734 has 1,000 workers, and takes 47 s. |
| Jobs with calendar windows got no future rows (a363565). | The check was wrong, since it waited for a daily window to close before its end. Removing the rows was needless. | The rows are back, and only windows that cannot close are exempt. 4,000 ordinary seeds passed, and 400 in which every job had calendar windows and future rows enabled. |
| `AvailabilityBenchmarkTest` allowed larger backups (1c8d6d7). | Weaker. Backups exceed the earlier limits by up to 6%, and by 14% where values are omitted. | The earlier limits are an expected failure. No fix was tried. |
| `ClusterCommandIT` allowed the warm-up in request durations (dc593a0). | That commit changed the behaviour on purpose, and the manual says so. | It asserts the documented behaviour. |
| `LostInputTest` allowed extra blocks (9aef364). | f6d9208 restored the exact count, except in the one window whose void commit must be stored again. | Unchanged |
| `KafkaSourceIT` no longer expected an error after a compaction (9b78d97). | Offsets now commit with their batch, so the error no longer exists. The exact count is still asserted. | Unchanged |
| `BrokerDiskIT` waited for equal sizes after a refill (301c38e). | Weaker: a broker could be ready before it had everything. | `CorruptStoreIT` destroys both other copies as soon as the refilled broker is ready, and counts every row. |
| `CorruptLogIT` covered only Kafka. | No test on real processes corrupted the blocks of the default log throughout. | `CorruptStoreIT` flips bits in payloads, markers and headers. |
| `LatenessIT` ignored all windows but the first. | Weaker: a wrong version of another window went unnoticed. | It asserts every exact version. |
| `JobStatusIT` no longer killed the workers before the restart (70a3f9b). | It replaced one case by another. | It has both. |
| `SourceIngestTest` and `SourceTopicModel` gave every test a small log (a2e10f9). | No assertion changed, but no test had the default limits. | Only the two tests of the limit set it. |

## Contradictions between documents

Two of them concerned the system:

- A result expired even if its Kafka sink had not written it. That [is fixed](sink-outage-beyond-retention.md).
- A `watermark_delay` near or above 2 s rules out a result within 2 s of the window's end (`ConflictingSettingsTest`). The window is still accepting records then, so no fix exists. The requirement counts the 2 s from the close, and the test now does too.
