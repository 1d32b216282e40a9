# Kafka Connect's types were missed in JSON

**Found by** two models that tested the connectors and the clients. A Debezium timestamp was read as UTC, and a valid decimal was rejected, if it was inside an array or a map, or the envelope did not start with the bytes `{"schema":{`. `VariableScaleDecimal` was always rejected.

**Cause.** `ConnectTypes` listed only nested fields, and the envelope was recognized by its prefix.

**Fix.** It follows a column's path through the schema, with arrays, maps, branches and local `$ref`. A job with `payload.*` columns finds the key `schema` anywhere in the object.

**Test.** `ConnectTypesTest`.
