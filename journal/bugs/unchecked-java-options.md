# A wrong JVM option broke later starts, and a stored Kafka file could not be removed

**Found by** an independent tester of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| `--worker-java-options=-Xmx2gb` on a running cluster exited with 0, and the next start failed. | Only a starting node read the stored options. | Changed options first go through the launcher script, with the JVM's `--dry-run`. |
| An empty `--external-kafka-config` was refused as a directory. | The empty path was made absolute. | It removes the stored files. |
| That option's errors named `kafka-config`. | Both options share a reader. | The reader takes the option's name. |

**Rejected.** `java OPTIONS -version` misses a conflict with the launcher's options, such as an `-Xmx` below its `-Xms`.

**Tests.** `ClusterCommandIT.storesOnlyJavaOptionsWithWhichTheJvmStarts` and two cases of `ClusterGuardsTest` failed before.

**Cost.** One JVM start for each role whose options change.

**Limit.** The check omits system properties, agents, `-Xlog`, a flight recording and `AlwaysPreTouch`, with which it would take a running node's ports, files or memory. It skips a role without nodes.
