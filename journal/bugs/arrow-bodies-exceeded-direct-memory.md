# Arrow bodies took three times their limit of direct memory

**Found by** a model that tested the limits. Bodies that grew from 0.3 to 9 MB reached 780 MiB, against a limit of 256 MiB.

**Cause.** `BodyBufferPool` dropped free buffers that were too small, and counted them as freed. Only a collection frees them.

**Fix.** It divides slabs of 16 MiB into pages, and never drops one. Counting a dropped buffer until its cleaner has run would have left the pool without room until the next collection of the old generation. The same case now ends at 267 MiB for the whole process.

**Tests.** `BodyBufferPoolTest`.
