# After a restore, a sink writes older versions

**Found by** an independent tester of the operator's procedures.

**Symptom.** A job with a Kafka source was restored from a backup. Its sink wrote version 42, `unavailable`, after the exact version 119 of the same window. Two runs had 41 and 103 such messages. The last message of every key was exact and right.

**Cause.** A version is an offset of the results topic, which the restore moves back. The user's topic keeps the later messages.

**Options.** None was implemented.

| option | why not |
| --- | --- |
| Skip the versions up to the sink's position | That [lost new results](sink-after-restore.md). |
| Skip the windows that the topic already has | The topic would keep results that count records which the restored job lacks, and would differ from the HTTP API. |
| Raise the restored log's versions | The sink's Kafka may be unreachable when the first results are published. `unavailable` would still follow `exact`. |

**Test.** `RestoredSinkTest`, which was expected to fail.

**Fixed** by [keeping the sink's progress in the log](../sink-progress-in-the-log.md).
