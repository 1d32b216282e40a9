# A rejected message with its schema ID in a header was unreadable

**Found by** a model that tested the clients. `/rejected` listed the Avro bytes as text, with replacement characters.

**Cause.** Only a prefix selected Base64.

**Fix.** The header does too.

**Test.** `SourceDecoderTest.listsAMessageWithASchemaHeaderInBase64`.
