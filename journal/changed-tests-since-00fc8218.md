# Changed tests since 00fc8218

The sections up to "Not read" cover the commits up to f1f6469f. [The last section](#from-2290b97f-to-03fd8aa8) covers the later work on speed.

A model that wrote none of the changes read the diffs of the existing tests, checkers and generators. It ran no test.
It found no raised timeout, loosened limit, replaced seed or checker that excuses more, and no existing test became an expected failure.

## Weaker

| test | change |
| --- | --- |
| `PartitionTimeoutsTest` | Deleted with its class. It required that a table names a partition which answers no fetch for 30 s. **No replacement was found**: `TableTopicReaderTest` has no silent partition. |
| `TablesIT.stopsReadingATopicThatWasCompactedDuringALongOutage` | Its replacement in `TableTopicReaderTest` asserts more, the deletion instead of an error. But it restarts a reader in one process instead of killing every gateway, and sets `compacted: true`. The default setting is no longer tested with that fault. |
| `UtilityExampleIT` | `register_energy` is no longer compared on the sample data, after the late reading or across the update. The query was rewritten, and its new case has six readings and only revision 0. |
| `CompactionCheckTest` | Deleted with the wall-clock rule. A real Kafka now covers a removed tombstone and the corrupt offset, which was an expected failure. No case was found for the new check's inputs: a changed leader epoch, and a retention that Kafka refuses to show. |
| `SourceTopicTest` | The three lookups by time now follow the commit of the open transaction. The manual says that a lookup waits for it, but this test does not assert the wait. |
| `TableMessagesTest` | Slightly weaker. A deletion is compared by its key instead of its encoded change. The tombstone before the first upsert now has an unreadable key instead of a readable one. |

None of the removed cases was wrong about its fault or input, so each gap should get a case.

Since this review, `TableTopicFaultTest` has a partition without a leader, a changed leader epoch, an unreadable retention, and compaction under the default setting.
`SourceTopicTest` asserts the wait, and `UtilityExampleIT` checks the register query across an update and a late reading.
A connected but silent broker, and that compaction with killed gateways, still have no case.

## Another behaviour is asserted

| test | change |
| --- | --- |
| `KafkaSourceIT` | The compaction case sets `compacted: true`, because a gap that no follower confirms now pauses the source. `SourceGapCheckTest` asserts that default. |
| `SchemaRegistryTest` | A cached schema that the registry cannot confirm pauses the source, where it was used for hours. That trades availability for safety. One request count is 5 instead of 4. |
| `TablesIT`, the truncated topic | The table is loaded again instead of stopped. The fault is the same, and the rows and a join are asserted. This also replaces two cases of `TableMessagesTest` on positions and losses. |
| `TableMessagesTest` | An ambiguous deletion is a named failure instead of an exception. |
| `PartialAcceptanceTest`, `ProducerRequestsIT` | An equal body gets 409 instead of the same 422. It must still count once, and `SimulatedProducer` now fails on a second acknowledgement. |
| `Version1TimestampRulesTest`, `ReplacedColumnTest`; the version 1 cases of `AbsentJsonColumnTest`, `AvroMessageTest`, `ConnectTypesTest`, `MisreadInputTest`, `UpdatePlannerTest` | Deleted with the rules that guessed. Fewer cases assert the rejection or the pause, as all jobs now share one set of rules. `StoredPlanFormatTest` exempts the removed `requiresTimeZone`. |
| `NumericDatesTest`, `CsvParserTest` | 10000 and 46000 are rejected as possible dates. `CommandLineIT`, `PreparedInputTest`, `LoadFixture` and `LoadIdentityTest` use other times or `timestamp_format`. |
| Tests that add a column, `JobVersion`, `JobOptions` | They list it in `optional_columns`. `AbsentJsonColumnTest` asserts the refusal without that. |
| `RepeatedLoadTest` | The watermark case has a third record, because the last one no longer declares a watermark. |
| `SelectTest` | Quotients have PostgreSQL's digits, and two refusals have another code. A nested array, which worked, is refused. |
| `SessionLifetimeTest` | The old query now ends only its statement, which is asserted. Another query ends the process. |
| `SqlScriptTest`, `KafkaRowSinkIT` | A new script writes only final rows, so the second sets the format `rows`. |
| `BodyBufferPoolTest` | It asserts the same memory instead of the same object. |

## As strict or stricter

| class | reason |
| --- | --- |
| `TwoRackLossTest` | Its methods moved to `StoreScenario`, with the same seed and timeouts. |
| `Simulation` and its workload | Only seeds from 2,000 that are 12 modulo 13 draw the new workload. No regression seed is among them. |
| The SQL oracle's generators | They add constructs and remove none. Their random draws change, so an earlier seed gives other queries. |
| `Browser`, `Nginx` | A missing program fails in CI instead of skipping the tests. |

## The guarantees

No promise in `docs/guarantees.md` is weaker. Six exclusions are gone, and each of the six that changed is narrower. Whether the code keeps the wider promises was not checked.

## Not read

- `OrderedFaultTest`, `FiveVoterTest`, `StoreMaintenanceTest` and `OrderedCluster`, which had another check.
- New test files, except `TableTopicReaderTest` and `StoreScenario`, and most files that only gained lines.
- Tests that were added and changed again within this range, and tests outside the Java modules.

## From 2290b97f to 03fd8aa8

Two models that wrote none of these changes read them. The first tested the rewritten close, up to f93e794b. The second read the later changes, and repaired the weaker tests. No third one has read those repairs.

### Weaker, and repaired

Each repaired test passes, and was run with its mechanism broken in a temporary build.

| test | what was lost | repair | with the mechanism broken |
| --- | --- | --- | --- |
| `HedgedTakeoverTest` | A standby now learns pauses of up to 250 ms, so 8 to 48 hedges became 2 to 16. That case passes with any budget. | `limitsHedgesToBudgetAndRefillsIt` pauses for 350 and 450 ms. It expects 24 to 28 hedges from a full budget, 18 to 22 from an exhausted one, and a new burst after 20 s without a fault. | 100 hedges without the limit, and 8 without the refill. The 250 ms case has 46 without the learning. |
| `HedgedMergingTest` | Every case had `allowed_lateness`, so none had the default, the early merge. | d0e318c7 runs the cases both ways. The root that answers only heartbeats then had its early partials before the fault, and passed without any alternate. So that fault now also starts 600 ms before the close. | Without hedges, 4 of the 5 cases with lateness fail. Without replicas, 3 of the 5 default cases and the added one fail. |
| `MergeHedgeBudgetTest` | It is the byte count from `HedgedMergingTest`, and needs lateness: with replicas, a paused root adds no bytes (8,245 against 8,380). It drops the root's stall reports and ignores keep-alives. | None is needed, as its limits and workload are the same. | It fails without the limit, and without the refill. |
| `TableTopicFaultTest` | The unreadable retention went with its rule, since `CompactionCheck` reads no setting. But a gap still needs `cleanup.policy`, and no other table test denied `DescribeConfigs`. | With that right denied, a table loads, pauses at a compacted gap with its rows unchanged, and reloads with `compacted: true`. | It fails if a refused setting counts as `compact`. |
| `HeldWindowTest` | 7fe0edec gave three cases two backlog rows, because they failed with one on 14 of 30 seeds. That hid a bug, which 8852da7f fixed without a test. | They post one row again, and one case also runs with two. | Without 8852da7f, all three fail on the test's seed. |
| `CountedRows` | From 3d128125, a manifest in flight counted as a seal for every job. | It now counts only after a gateway has sent the digest of that close. Stored manifests must still match it. | Only read. |

`countsEachPartitionOnceWhenCombinedHedgesOverlapAStandbysPartials` passes without hedges, because its pause is below its limit. It checks the count, and its workload has not changed.

### Still weaker, or another behaviour is asserted

| test | change |
| --- | --- |
| `ProducerProgressTest` | **Weaker.** A close within 1.4 s of a stall's single record became 10.4 s without lateness, which was [a bug](bugs/single-record-after-stall-ended-hold.md). It is now 4.4 s after a stall of 6 s, and 1.4 s after one of 9 s or with lateness. The hold that a former expected failure requires causes the rest. A new case's second pause went from 9.5 s to 3.5 s. |
| `LoadWatermarkTest` | Its expected failure became `UntrustedTimesTest`, in which a load declares no watermark. With `--trust-times`, the original input has no test. |
| `SinkFeedTest` | Its expected failure became `SinkSessionTest`, which checks only the date of a topic. The original restart is not asserted. |
| `RevocationSynchronizerTest` | Its expected failure became a test of the unwritable directory's error. The two 409 responses of `TokenApi` have no test. |
| `PartialRestoreTest` | Six cases pass that were one expected failure, and a narrower one remains. The missed disk is repaired with its copy instead of an empty disk. |
| `ResultStreamerTest` | It allows a second load for a filtered read, and checks more filters. |
| `WideCloseTest` | It is expected to fail on any of nine heap sizes instead of one, since a change of timing hid its bug. So a fix must pass more. |

### As strict or stricter

| test | reason |
| --- | --- |
| `EarlyMergeTest` | It has more cases. The case of repeated requests is rewritten, with the same 100 ms. |
| `DiscardedQueryTest` | Its expected failure now passes unchanged. |
| `DiscardedDiskTest`, `RestoredSinkTest`, `TableTopicReaderTest`, `TableErrorTest`, `JsonSchemaReferenceTest`, `RecoveryWithoutBackupTest`, `SinkTopicTest` | The first reader found them stricter. |
| `LateRowMemoryTest` | It has not changed in this range. |
| The others | They have only additions, changed signatures or shared fixtures. The samples of the unreleased ledger version 7 were written again. |

A third model read the repaired tests and `DiscardedDiskTest`, and found them as strict or stricter, with one gap: no test limits the merge traffic of the default path while the root stalls.
