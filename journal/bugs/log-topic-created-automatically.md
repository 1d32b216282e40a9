# Kafka recreated deleted topics of the log, with its default settings

**Found by** an independent tester of earlier fixes, as a lead. With `auto.create.topics.enable`, Kafka's default, a deleted input topic came back, and gateways acknowledged records into it.
Such a topic has the brokers' replica count and retention, and is not synced. Five cancelled jobs also left 15 topics. No exact result was too low.

**Cause.** The metadata requests of `KafkaProducer` always allow the creation of a topic, and it has no setting for that.

**Fix.** `ExistingTopicsProducer` passes its own metadata to a package-private constructor, so the append fails, and the log names the topic. A starting node still creates a missing control topic,
and now logs an error if Kafka has the topics of jobs.

| deleted topic, on real processes | outcome |
| --- | --- |
| input or ledger | Ingest gets 503. A restarted gateway serves the other jobs, but was ready only after the job's cancel, until [a later fix](deleted-topic-unready-gateways.md). |
| either, then created by another client | The open window is `unavailable`, and `missing_input` names it. The next window is exact. |
| results | Reads get 503. |
| control | After a restart the cluster has no jobs, and logs that error. |

**Rejected.** Checking the settings from time to time leaves a period of unsynced acknowledgements.

**Tests.** `DeletedTopicTest` and `ClusterCommandIT.reportsADeletedControlTopic` failed before.

**Cost.** A job no longer continues by itself on such a topic. An upgrade of the Kafka client may need a change to that class.

**Not reproduced.** The lead also had false warnings of a corrupt replica. Under load on three Kafka brokers, there was none in five cancels, or at a stop, a kill and a pause of a broker.
The warning appeared only after a topic had been recreated, when the log did lack records.
