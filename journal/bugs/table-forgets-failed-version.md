# Another version of a key cleared the error of a version that was missing

**Found by** a model that fixed Kafka tables, from the code, and then shown by a test. With `valid_from`, an invalid version of January is named in the status until a valid one of February arrives. January's records then join without their version, and nothing says so.

**Cause.** `TableMessageFilter` identified a failure by its key alone, which is right only without `valid_from`. Failed deletions and keys past the limit had the same fault.

**Fix.** A `TableFailure` stores its version, and only a message with the same key and version replaces it. The parser drops the values of an invalid row, so such a message is parsed again for its `valid_from` alone.
If that is unreadable too, no message replaces it, since any rule would be a guess. A deletion replaces only a failed deletion, and the versions for which the table had no room.

A model that tested the fix showed that a message without the `valid_from` field counted as unreadable, so its correction did not replace it. That field is now optional in the second parse.

**Cost.** 8 bytes for each listed failure in the ledger (version 7). A message with an unreadable `valid_from` needs `skip_invalid`.

**Tests.** `TableTopicReaderTest`.
