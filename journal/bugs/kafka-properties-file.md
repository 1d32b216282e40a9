# A Kafka properties file could reorder a sink, or lose its first key

Found by an independent tester of the clients and connectors.

**Symptom.** With `partitioner.class` or `partitioner.ignore.keys` in the file, a window's versions went to several partitions, and a consumer saw an older one after a newer one.
A byte order mark became part of the first key, so a gateway ignored `security.protocol` and connected without TLS. `sink_error` often omitted Kafka's cause.

**Cause.** The producer took both settings from the file, and Kafka's loader knows no byte order mark.

**Fix.** Producers ignore both settings. A UTF-8 mark is skipped, a UTF-16 file is refused, and `sink_error` lists the causes, as `source_error` does.

**Test.** `KafkaClientSettingsTest.partitionsByKeyWhateverTheFileSets` and `readsTheFirstKeyAfterAByteOrderMark`.
