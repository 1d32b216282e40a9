# A team's token could use any Kafka topic and any host

**Found by** the review of [named tokens](../team-tokens.md). All jobs use the gateways' Kafka credentials, and a job file names its own servers and topics.

**Fix.** `KafkaAccessCheck` runs at every submission and update by a token with a prefix. The topics of the source, the sink and the tables must start with the prefix.
Servers and schema registries must be those of an `--external-kafka-config` file.

An update may keep an endpoint that the job already has, in the same role. So an operator can give a team a shared topic, and stored jobs stay updatable.

**Tests.** `KafkaAccessCheckTest`, `SecureClusterIT`.
