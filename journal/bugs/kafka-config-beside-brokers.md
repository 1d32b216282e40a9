# A mistaken `--kafka-config` stopped a cluster for good

**Found by** the independent tester of the operator's tools. `cluster start --kafka-config FILE`, meant as `--external-kafka-config`, succeeded on a running cluster
with built-in brokers. At every later start, the gateway and the worker died, and no option removed the setting.

**Cause.** The file was stored, and it selects Kafka's protocol for the log.

**Fix.** `cluster start` and `cluster join` refuse the option if the directory has a broker, or a bootstrap server answers as one. A stored file is dropped from a directory with a broker.
A node that is started by hand with that option still fails, but stores nothing.

**Test.** `LaunchOptionsTest`. In the tester's script, the option is now refused and the cluster restarts.
