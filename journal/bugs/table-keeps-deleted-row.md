# A Kafka table skipped ordinary messages, or deleted the wrong row

**Found by** three models that tested tables, the clients and real inputs. All results were exact, and the job had no problem.

- No deletion of Debezium's envelope applied, nor one whose key was a plain Avro value, a Connect envelope, or had another field name.
- ksqlDB's rows, whose primary key is only in the message's key, were all skipped.
- A tombstone with a composite key deleted a live row.
- With `valid_from`, a tombstone in the first load also removed the key's earlier versions.

**Cause.** A key was parsed like a value, and a key that was a record was never compared with the primary key. A message that failed was only counted. A deletion started at its effective time, which is all times before the first record.

**Fix.** A key is any single value (`MessageParser.createKeyParser`). `TableKeyResolver` compares it with each upsert's primary key, in the column's type. A message that fails is [named until it is replaced](../kafka-tables.md). With `valid_from`, a deletion starts no earlier than its Kafka timestamp.

A model that reviewed the fix found two gaps, both with keys that are not the primary key. Debezium's deletion event still removed a live row, and another row with the same key cleared an invalid one. Both are now named.

**Cost.** A first load of 900,000 keys took 1.9 to 4.2 s with text keys, against 3.4 to 4.0 s before, on a shared machine. Parsing JSON keys took it from about 3.3 s to between 4.5 and 10.4 s, so plain ones are compared by a pattern, which gave 4.0 to 5.5 s.

**Test.** `TableMessagesTest`, `VersionedTableTest`.
