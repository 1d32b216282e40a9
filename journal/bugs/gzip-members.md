# `ingest` dropped the rest of a gzip file

**Found by** independent testers of the clients and of the formats. After zero padding, appended text or a damaged header of a later member, the command
loaded only the earlier members, closed the windows and exited with 0.

**Cause.** The JDK's `GZIPInputStream` takes any error in a later header for the end of the input, and does not say how far it has read.

**Fix.** `GzipMemberStream` reads one member at a time with Commons Compress, skips zero bytes, and fails on anything else.

**Cost.** One more library. **Test.** `GzipInputTest`.
