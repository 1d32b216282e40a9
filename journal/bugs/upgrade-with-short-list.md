# The upgrade committed a copy without some brokers' partitions

**Found by** the independent tester of the operator's tools. Six brokers of 0.1.0 were upgraded, and the first listed only three in `--bootstrap-servers`. The migration finished
without the partitions of the other three, and the listed brokers deleted their Kafka logs.

**Cause.** `LogCopy` takes inventories from its own list, and only the first three entries were checked.

**Fix.** Before it changes its directory, each broker refuses a list that is shorter than the brokers in its `log/history.json` of 0.1.0. The copier also refuses if a broker that it
asks has a longer list, which covers a copier on an empty disk, or a list that was shortened after the first start.

**Rejected.** A check that each job has all its partitions. It would miss a partition of which only a lagging replica is on the listed brokers.

**Cost.** 0.1.0 never forgets a broker, so a cluster that once had more must delete that file, as the error says.

**Lists that are all shortened after the first start.** The fence overwrites `history.json`, so a second start had nothing to compare with. `migrating.json` is written before the fence, and from version 4 on has the
length of the list; a shorter one is refused. It holds the length and not the addresses, because a broker after the third may move. `MigrationIT.refusesABrokerListThatIsShortenedAfterTheFirstStart` tests it.
An upgrade that an earlier release began has no stored length until its next start.

**Tests.** `MigrationStartTest`. On real processes the first broker refused, all Kafka logs were kept, and a start with the whole list gave exact results.
