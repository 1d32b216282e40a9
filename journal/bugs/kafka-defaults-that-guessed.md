# Four defaults of the Kafka source could skip or misread messages

**Found by** a model that reviewed the exclusions of the fault model. Each kept a convenience.

| case | now | cost | test |
| --- | --- | --- | --- |
| A Kafka before 3.1 has no topic IDs in a fetch, so a recreated topic went unnoticed. | It is refused. | Such a Kafka needs an upgrade. Kafka 3.0.2 got the error. | `SourceClientTest` |
| A gap in a compacted topic was accepted although no follower had confirmed it. | The partition pauses, unless the job sets `compacted: true`. | A compacted topic with one replica needs that setting, also for a table. | `SourceGapCheckTest` |
| A schema stayed in use while the registry could not confirm it. | The partition pauses 5 s after the last confirmation. | An outage of the registry delays results. | `SchemaRegistryTest` |
| Without `/contexts` and without subjects in the responses, the default context was assumed. | The reader asks for the ID in a context that does not exist. Only a registry without contexts has it there. Any other must list the topic's subject for the ID, or the partition pauses. | One request for each schema. | `SchemaRegistryTest` |

Pausing for every registry without `/contexts` was rejected, because it would stop registries that have no contexts at all. That a qualified subject has no fallback is from `getSchemaKeyUsingContexts` in Confluent's source; the tests use a mock.
