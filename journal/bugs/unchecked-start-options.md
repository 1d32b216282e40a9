# `cluster start` stored or ignored wrong options

**Found by** the independent tester of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| After `--brokers 3` at the upgrade of one broker, no start succeeded. | The new brokers were stored, and the migration counted them as lost disks. | Brokers are added only after the migration. |
| After a missing `--external-kafka-config` file was accepted, `cluster restart` left a gateway dead. | Only a starting node read the file. | Given files, `--kafka-config` too, are read before they are stored. `cluster restart` reads the stored ones first. |
| `--bootstrap-servers` was silently ignored. | It was read only for a new cluster with `--brokers 0`. | A new cluster with brokers refuses it, and an existing one warns. |

**Cost.** A script that passed the ignored option for a new cluster must drop it. **Test.** `ClusterGuardsTest`.
