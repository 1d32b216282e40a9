# Changed tests, compared with 37541fa

A checker who wrote none of the changes read their diffs. No test was run for this check.

## Weaker

| test | change |
| --- | --- |
| `RunStartTest` | Four waits grew: 1.3 to 10.3 s, 0.2 to 2.2 s, 3 to 12 s and 2 to 11 s. A backfill now waits 10 s on purpose. The original waits [are back](#restored-cases) beside them. |
| `LostCommitTest` | The expected failure asserted that the acknowledged row counts. Its replacements asserted only that the loss is detected, so it is back beside them. |
| `SchemaRegistryTest` | The unknown ID that must be rejected is 200 instead of 2. The case of a nearby ID is an expected failure. |

## Another behaviour is asserted

| test | change |
| --- | --- |
| `AcknowledgementTest` | A holder is refused at 50 MiB instead of 100 MiB. A counted row is no longer listed as `future`. One outage moved from the rejected topic to the input, with another batch and the same assertions. |
| `StoreClientTest` | The test that a full store takes any small record [was replaced](manifests-on-full-disk.md). The earlier resume case keeps its 20 ms; only added seeds have 100 ms. |
| `ReplicaPlannerTest` | A slow replica stays if there is no spare broker. |
| `UpdatePlannerTest` | An overflow replaces the division by zero, which no longer rejects the record. |
| `ArrowStreamParserTest`, `ProtobufMessageTest` | The first sets a time zone. The second expects NULL where it expected a value. |

## As strict or stricter

| class | reason |
| --- | --- |
| `KafkaLoad`, `CheckedRun` | Every batch is sent and counted, and the last windows must become final. |
| `ProgressChecker`, `JobDriver`, `CountedRows` | The deadline has no extension, and positions are compared with their step. |
| `Testbed` | Four stages share one timeout. |
| `DelayChecker`, `DelayCheckerTest`, `FaultsCommand` | The default limits are unchanged, and checks were added. Overlaps have their own random generator. |
| `LatenessTest` | Cases were added, and a helper method was replaced by a shared one. |
| `FaultsIT` | The first test keeps its faults, rate and meters. `--shared-machine` replaces `--ignore-delays`, and `--allow-exact-only` disables only a check that 37541fa lacked. The second test, with the higher load, requires an approximate version. |

## Restored cases

| test | cases |
| --- | --- |
| `RunStartTest` | The four cases run with their original waits, twice. With records under a minute old they pass. With their original records they are expected failures, which cannot pass while a backfill [waits for a delayed first batch](first-batch-overtaken.md). |
| `AlternatingTimesTest` | The revert 2d9b4a15 dropped five combinations of batch size and producer kind. All five still fail, because the job stays a backfill. Each is its own expected failure, so a partial fix shows. |

## Later changes of the Kafka source's tests

A second checker, who wrote neither commit, read these diffs and ran all of their tests but `KafkaMirrorIT`.

| commit | class | verdict |
| --- | --- | --- |
| a2119127 | `SourceTopicModel` | Slightly weaker. The earlier cases kept their timing, but an omitted periodic report no longer failed them. It does again, except after `stopPeriodicReports`. |
| a2119127 | `KafkaMirrorIT` | As strict. The earlier case's setup moved unchanged into a method, and two cases were added. |
| a2119127 | `SourceStateTest`, `SourceSessionTest`, `SourceBacklogTest` | As strict. Constructors gained arguments, an equality covers two more fields, and cases were added. `SourceCopyCheckTest` is new. |
| 5cc16edf | `SourceTopicTest` | Stricter. Its added assertion expects the earliest retained offset, so a start at `earliest` would pass too. A further one now expects a later offset. |

## The replaced mirror test

A third checker, who wrote neither 761fa8fa nor f33d6804, read both diffs and ran the two replacements of `SourceWatermarkTest.countsEachMessageOnceAfterAFailoverToAMirror`.

| test | verdict |
| --- | --- |
| `KafkaMirrorIT.countsEachMessageOnceFromAMirrorWithTheSameClusterId` | Stricter on the double count: it runs the real reader, and fails at its assertion with 2 rows instead of 1. But the old test also required the mirror's new messages, so a reader that stalled would have passed only the new one. That assertion is back. |
| `SourceCopyCheckTest.findsAFirstCopyWithANewTimestampAfterTheWatermark` | An added case, which fails at its assertion. A fix needs more evidence than the check has, because `readsAFirstMessageOnlyIfItIsNew` requires that a similar message is read. |

## A corruption that stalled nothing

`CorruptLogIT.resumesIngestAfterLeaderSendsCorruptBatchToBothFollowers` failed once because the leader had not changed. The count was right, and the test took 2.6 s instead of 5, so no append had stalled.
30 further runs all stalled and passed, and the cause was not found; a new index entry or segment after the corrupt batch would explain it.
The test now repeats the injection, up to three times, but only if every replica has a batch after the corrupt one. It still requires the new leader and the count.

A checker who did not write the change read it and ran the test once. It is as strict on the product: the first injection and the timeout are unchanged, a stall that lasts still fails,
and so does an acknowledgement by the old leader alone. The rows of all attempts are counted, and three injections without a new leader fail. The repeat itself was only read, because no way to force it is known.

## From 9f0999b9 to a893ae76

An independent check by a model that wrote none of the changes. It read the diffs of the existing tests and checkers, and of the deleted ones mostly the names. It ran no test.

| test | verdict |
| --- | --- |
| `KafkaSourceIT`, the cases with gateway faults, uneven partitions, a transaction and a paused partition | **Weaker, with unchanged text.** Their jobs now default to 2 minutes of lateness, so a revision hides a watermark that passes unread messages. They need `allowed_lateness: 0s`. |
| `KafkaSourceIT.countsWhatRemainsOfABatchThatIsCompactedBeforeItsCommit` | Slightly weaker. The whole log is down instead of only the input, and an added wait of 11 s lets the earlier append expire. |
| `SourceWatermarkTest`, `SourceBacklogTest` | Weaker on purpose. Cases with fast clocks or rare partitions assert no rejection instead of no late message. Jobs of earlier releases keep a lateness of 0, so they lose that protection. |
| `SourceIngestTest.closesTheLastWindowsOfAFinishedBackfillByDefault` | Deleted, with an unchanged default. [Its argument](idle-timeout-in-backfill.md) holds. |
| The expected failures of `KnownUpgradeBugsTest` | They now assert the 409, which is [a decision and no proof](../proof-repeated-requests.md#independent-check-by-a-model). |
| The other removed expected failures | Each passes, has a replacement that asserts the new behaviour, has a proof, or needed Kafka as the log. |
| `KafkaMirrorIT`, `KafkaSinkIT`, `SchemaRegistryTest`, `SourceStateTest`, `JobUpdateTest`, `ClusterIdentityTest` | They assert the new pauses, refusals and takeovers, as strictly. |
| `SimulationTest`, `QueryHistory` | Stricter. The 200 seeds run on both logs, and a window without groups needs a result. Each regression seed keeps its log, but `SimulatedProducer` draws more random numbers, so its schedule may differ. |
| `SimulatedProcess`, `SimulatedCluster` | As strict. The random generators split in the same order, and a job's failure still ends the run. |

## From a893ae76 to dc78902d

An independent check by a model that wrote none of the changes. It read the diffs of the tests and checkers below. No limit had to be restored.

| test | verdict |
| --- | --- |
| `FaultsIT` | Stricter. The cases of 9f0999b9 are unchanged, and one was added. That one's log grew from 32 to 64 MiB, the minimum, while its rate doubled, and it still waits until checkpoints have replaced input. |
| `FaultInjector`, `FaultsCommand` | As strict. At a fault tolerance of 1, the same faults are exempt from the timing promises. |
| `OrderedFaultTest`, `OrderedCluster` | Stricter. The earlier case keeps its rounds, limits and random draws, and runs again on five voters and across distant racks. |
| `ServingFaultsIT` | As strict. A round has 300 windows instead of 3,000, because a proxy now holds the commit, where the size only made a pause inside a transaction likely. It still requires an aborted message. |
| `KafkaSourceIT` | Restored: the cases that the default lateness had weakened set `allowed_lateness: 0s`. |
| `WorkerThreadsIT` | As strict, with the same count, metric and refusal. It has two processes of two threads instead of one of three, and one of them is killed. |
| `ResponseTableTest` | **Weaker on purpose.** Constant memory for a daily window is asserted only with a log of 8 TiB, where its pane is not split. By default, responses are evicted at a limit, and a late repeat gets 409. A new case asserts that, and the changelog states it. |
| `OmissionPolicyTest.keepsLargeOpenPaneBackupExactUnlessItCanOmit` | Stricter. The first backup must be exact too, and a later one must still omit values. |
| `CountedRows`, `RevisionChecker` | As strict. An added log partition counts as sealed only before its first epoch, and expected rows are joined with a model of the tables. |
| `ProgressChecker` | Stricter. A replaced layout must also have ended, by the same deadline. |
| Seeds 4 and 9 modulo 11 | Three in four of them now have only worker crashes, so about 27 of the 200 seeds lose their general faults. Each seed runs on both logs, so about 340 runs have those, against 200 at 9f0999b9. No regression seed is among them. |
| `SimulatedProcess` | As strict. An idle step comes earlier only if the agent asks for it. That changes every seed's schedule, so **a regression seed need not reach its old failure**. |
| `StoreCluster`, `JournalFilesTest` | Stricter and as strict. The first also fails if a buffer changes before its release. The second injects the same failure, now also below the disk's default methods. |
| `StoreClientTest.sendsEachValueOnceAndHoldsBackForSlowReader` | As strict. It writes for 16 s instead of 4, to exceed a fetch limit that is larger, and keeps its ratios. |
| `TakeoverBackupTest` | The deferral is now 500 ms, on purpose. It is asserted as strictly, but the backups after it only by a lower bound, where they were counted. |
| `SurgeBackupTest` | Stricter. The expected failure remains without a budget, and the same case passes with one. |
| `UnsupportedPlanTest`, `UpdatePlannerTest`, `SqlScriptTest` | Each removed refusal is of a construct that is now supported. The other cases are unchanged, or expect a new message. |
| `RecordDefect`, `LogScanTest` | The corrupt offset is gone with Kafka as the log, which alone had it. |
| The losses of `trade` | Not easier by construction. The silent loss 300 ms before a long window's end is replaced by one 100 ms after it, which leaves less time before the close, and comes first. Every mode gets the same losses and new processes. Its figures cannot be compared with earlier ones. |

A script also compared the bodies of all 1,561 test methods of 9f0999b9 that it could parse. Of those, 1,142 are unchanged, 207 changed, 70 renamed, and 142 removed or rewritten.
It flagged 40 that lost a number or an assertion. Each is in this file, or follows a refactoring or a change of behaviour.
The 142 were checked only by class: most tested Kafka as the log, or guesses of the Kafka source that pauses have replaced.

Up to 4fb98140, the same checker read the removed lines of later changes. Two cases of `BackupCapTest` now model a catch-up by the share of current partitions, and keep their assertions. No limit changed.

## The tests that were left weaker

A model that wrote none of these tests checked them again, and made the changes below. No one else has read those.

| test | outcome |
| --- | --- |
| `SourceWatermarkTest`, `SourceBacklogTest` | Run with the former assertion, no late message. One weakened method passes, and has it again. 26 cases of 12 methods fail, because the heuristics are [deleted on purpose](../kafka-default-lateness.md), or the case was always about lateness. **Not restored.** |
| `TakeoverBackupTest` | The backups after the deferral had only a lower bound. A further second must now have 4 to 10 of each partition; it has 4 to 6. That is still looser than the former exact count. |
| `ResponseTableTest` | Only read. The default log has a case of its own for eviction and the late repeat, and the former assertion still runs on an unsplit pane. |
| `KafkaSourceIT`, the compacted batch | Only read. Its wait of 11 s ensures what the former size limit did, that the first append never succeeds. The count is the same. |
| `SourceSessionTest` | Only read. No case asserted the commit's timeout, and that case of `KafkaSourceIT` waits for its message. |
| `BodyReaderTest` | The pool of 1 GiB is right: with 1 MiB, the pool refuses the body before the limit that the case asserts. A chunked body in the small pool was then untested, and has a new case. |

With `CI` set and the programs' paths broken, `DashboardEditorIT` and `ProxyIT` failed instead of being skipped. `FaultsIT` was still skipped without a network namespace or `tc`.
It now fails in CI, as a run with a missing `tc` confirmed. `.ci/run` sets `CI` itself.
