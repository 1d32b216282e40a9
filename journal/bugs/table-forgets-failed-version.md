# Another version of a key clears the error of a version that is missing (open)

**Found by** a model that fixed Kafka tables, from the code, and then shown by a test. With `valid_from`, an invalid version of January is named in the status until a valid one of February arrives. January's records then join without their version, and nothing says so.

**Cause.** `TableMessageFilter` identifies a failure by its key alone, which is right only without `valid_from`.

**Not fixed.** The ledger's `TableFailure` would have to store the version, and a message that cannot be parsed needs a rule for what replaces it.

**Test.** `TableTopicReaderTest.keepsNamingAnInvalidVersionAfterAnotherVersionOfItsKey` is expected to fail.
