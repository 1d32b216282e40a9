# Two gaps in the check of `--kafka-config`

**Found by** the independent tester of [that check](kafka-config-beside-brokers.md), on real processes.

| symptom | cause | fix |
| --- | --- | --- |
| With Kafka as the log, `cluster join --credentials NEW` failed if the stored directory was gone. This was a regression. | The probe of the bootstrap servers loaded the stored credentials. | It prefers the given ones. |
| A machine without a broker joined with a mistaken `--kafka-config` before the brokers ran. Its nodes never became ready, also after a join without the option. | The stored file was dropped only from a directory with a broker. | It is also dropped, with a warning, if a bootstrap server answers as a broker. |

**Cost.** A start with a stored file probes each bootstrap server, for up to 2 s each.

**Test.** `LaunchOptionsTest`. Both of the tester's scripts now pass.
