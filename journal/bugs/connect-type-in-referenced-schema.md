# A Connect type in another JSON Schema was read as a plain value

**Found by** a model that fixed the connectors, from the code, and then shown by a test with a mock registry. With `time_zone: +02:00`, a Debezium timestamp behind a `$ref` to another subject is read as UTC, so 2 hours late. Behind a local `$ref` it is right. Connect's converter is not known to write such a schema.

**Cause.** `SchemaFetcher` skipped the references of a JSON Schema, and `ConnectTypes` followed only local ones.

**Fix.** References are fetched as for Avro. `JsonSchemaReferences` resolves a `$ref` by its URI, `$id`, anchor or name in the registry.
Ledgers store a schema's fingerprint, so that still covers only a JSON Schema's own text. A second fingerprint, under another name, covers the references.

**Cost.** A JSON Schema's references must be readable, or its partition pauses.

**Test.** `JsonSchemaReferenceTest`, with a mock registry.
