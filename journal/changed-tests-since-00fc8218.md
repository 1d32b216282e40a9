# Changed tests, from 00fc8218 to f1f6469f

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
