# Avro, Protobuf and the schema registry

## Problem

A source read plain JSON only, and most topics of a utility have a schema ID and Avro or Protobuf. Nested JSON worked, but only through Jackson, and not into arrays.

## Options

Only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| decoding | `GenericDatumReader` and `DynamicMessage` | They build every field as an object, also the undeclared ones, and a message decides how much they allocate. |
| | convert to JSON, and reuse that parser | Loses the logical types, and adds a printing pass. |
| | **the libraries parse schemas; a reader compiled from the schema appends to the columns** | Chosen. The tests write their messages with the libraries' own encoders. |
| the format | a `format` key in the job file | Repeats what the registry knows, and forbids a migration within one topic. |
| | **the type of each message's schema** | Chosen. JSON never starts with a zero byte, so unframed JSON may be mixed in. |
| evolution | resolve against a reader schema, with its defaults | The job has no Avro schema, and the latest one changes while it runs. |
| | **match the writer's fields by name or alias** | Chosen. A missing field is NULL. |
| `.proto` text | a parser, such as Wire's | Brings Kotlin. |
| | **`format=serialized`, which returns descriptors** | Chosen. Confluent's Python client relies on it, and Redpanda documents it from 25.2. |
| the client | Confluent's | Not on Maven Central. Two kinds of GET request suffice. |
| an unknown ID | pause | One message that happens to start with a zero byte would stop the job for good. |
| | reject at once | A replica of the registry that lags would lose the first messages of each new schema. |
| | **pause for 10 s, then reject** | Chosen, for error code 40403 only. A registry that was restored empty thus rejects everything, visibly. |
| a misspelled column | JSON's rule of four equal letters | An old schema with `energy_wh` would be rejected for a new column `energy_kvar`, and Avro cannot send an extra `null`. |
| | **reject only a schema without any aggregated column** | Chosen. Otherwise the gateway logs a warning. |

An omitted proto3 number is 0, which as an event time would put the record in 1970. It is NULL there, so the message is rejected.

An Avro array of `null` has no bytes for its elements, so ten bytes can ask for 2^63 steps. A message may have 64 skipped values for each byte.

## Nested JSON

The fast path compares the bytes between two scalars with those of the previous record. Those bytes may now contain brackets and keys, so nesting needed no
new inner loop. A property test compares it with Jackson on mutated records.

Two existing rules went wrong with arrays. `phases.0.kw` counted as a misspelling of `phases.1.kw`, because only a whole parent path was ignored. And
`{"m": [{"kw": 7}]}` was no longer rejected for a column `m.kw`; an array is now entered only if a column indexes it.

No real registry was available. The tests use a mock that follows the documented API.
