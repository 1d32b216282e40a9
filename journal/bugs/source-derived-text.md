# A Kafka source's derived text was not reserved

**Found by** reading the code, after [the same fault over HTTP](derived-columns-exhaust-gateway.md). A test computed 10 MB of text with 1.8 MB reserved, in a pool of 4 MiB.

**Cause.** The decoder reserved memory while it parsed, and evaluated the expressions afterwards.

**Fix.** It reserves each text before it is stored. If that fails, it decodes half as many messages.

**Test.** `SourceDecoderTest`.
