# Proof: a reader cannot always detect that a schema ID was reused

**Claim.** If a registry may give an ID another definition, no reader can both read every valid topic, and decode every message with its writer's schema.

A message has only the ID and the encoded values. Let S be the Avro record `(a: long, b: long)`, and T be `(b: long, a: long)`. Then `a=1, b=2` under S has the same bytes as `a=2, b=1` under T.
Each row has two runs with the same messages and the same responses from the registry, but different right results.

| case | valid run | run with a reused ID |
| --- | --- | --- |
| The job first fetches the ID after the change. | The ID was always T. | The messages were written with S, and the registry was then recreated with T. |
| The registry is unreachable. | The ID stays S. | It has become T, and only the producer reaches the registry. |
| The change falls between two comparisons. | The ID stays S. | It was T while a producer registered its schema, and is S again, as after a failover and back. |

The reader acts alike in both runs of a row. In the first and third row it must read the valid run, so it decodes the other wrongly, however often it compares.
In the second it [pauses after 5 s](bugs/kafka-defaults-that-guessed.md). It used not to, because that stops every job for each outage of the registry.

So the fault model assumes that an ID keeps its definition.

**What is detected anyway.** The ledger has the fingerprint of each schema that the job has used. Once a gateway gets another definition, the partition pauses, also after a restart or a takeover.
A schema in use is compared once a second. Messages that were read between the change and that comparison were decoded with the former definition.

## Independent check by a model

The first and third rows hold. The second is a choice of availability, as stated. `SchemaRegistry.cacheSchema` binds each fingerprint before the schema's first use.
