# A Kafka table skipped ordinary messages, or deleted the wrong row

**Found by** three models that tested tables, the clients and real inputs. All results were exact, and the job had no problem.

- No deletion of Debezium's envelope applied, nor one whose key was a plain Avro value, a Connect envelope, or had another field name.
- ksqlDB's rows, whose primary key is only in the message's key, were all skipped.
- A tombstone with a composite key deleted a live row.
- With `valid_from`, a tombstone in the first load also removed the key's earlier versions.

**Cause.** A key was parsed like a value, and a key that was a record was never compared with the primary key. A message that failed was only counted. A deletion started at its effective time, which is all times before the first record.

**Fix.** A key is any single value (`MessageParser.createKeyParser`). `TableKeyResolver` compares it with each upsert's primary key, in the column's type. A message that fails is [named until it is replaced](../kafka-tables.md). With `valid_from`, a deletion starts no earlier than its Kafka timestamp.

**Test.** `TableMessagesTest`, `VersionedTableTest`.
