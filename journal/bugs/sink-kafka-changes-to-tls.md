# A sink's Kafka changed to TLS, and the gateways ran out of memory

**Found by** an independent tester of the operator's procedures.

**Symptom.** Kafka restarted with TLS on the same port. Every gateway that ran a sink exited, with a heap of 512 MB or 1 GB.

**Cause.** The protocol is probed only before a session's clients are created. Both clients reconnected, read the TLS alert as a response's length, and allocated 352 MB each.

**Fix.** `BoundedClients` limits a response to 16 MiB for a sink's clients and a source's admin client. Kafka has no setting for that, so it sets the selector's limit by reflection.

**Test.** `SinkProtocolChangeTest`, which also fails if a later kafka-clients renames those fields.

**Limit.** The clients for Kafka as the log are unchanged and were not tested. Their nodes need a restart after such a change in any case.
