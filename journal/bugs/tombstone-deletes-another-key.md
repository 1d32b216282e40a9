# A tombstone deleted another key

**Found by** an independent tester of tables.

**Symptom.** With `IntegerSerializer`, the tombstone of key 825373492, whose bytes are the text `1234`, deleted key 1234. With a registry, a key of `LongSerializer` was taken for schema ID 0, and stopped the table.
Text keys in braces or quotes were likewise read as JSON.

**Cause.** The encoding was guessed from the tombstone's bytes alone.

**Fix.** An upsert has its key twice, in the message key and in the value, which shows the encoding. The ledger keeps the set of encodings seen (`TableKeyEncodings`), and a tombstone is read in the one that fits.
If two fit, the table stops with `table_error`. A tombstone before the first upsert has nothing to delete.

A setting for the encoding was rejected. Every text key of 2, 4 or 8 digits is ambiguous, so the commonest topics would have needed it, and a wrong setting would again delete another key.

The first fix took any other key for text, so in a topic that is keyed by another column a tombstone still deleted the wrong row. An upsert whose key differs from its text or integer or decimal primary key now makes every later tombstone a `table_error`.

**Test.** `TableMessagesTest`.
