# Workers ran out of heap while their memory pool had room

**Symptom.** A job whose keys kept growing ended its workers with `OutOfMemoryError`, at `-Xmx1g` and at `-Xmx300m`, instead of being suspended.

**Cause.** The pool counted an array's content, but G1 gives whole regions to an array above half a region. A hash index has a power of two
of bytes plus a header, which is the worst case, and all partitions cross each size together. At 300 MB, with regions of 1 MB, a dump had
243 MB of objects in a full heap, and 240 of its 300 regions were humongous. At 1 GB, 28 of 64 regions of 16 MB were.

| option | verdict |
| --- | --- |
| Smaller regions | Not built. The failure at 300 MB already has the smallest, and fetch buffers would become humongous. |
| A pool of 40% of the heap | Not built. It halves every job's room for the worst case. |
| Paged arrays | Not built. Every lookup would take a further load. |
| Catch the error, or free a softly referenced reserve | Not built. Any thread may get the error, and both act only after many full collections. |
| **Count each array's regions** (`ArrayFootprint`) | Chosen. It changes no kernel and no JVM option, and the pool knows the waste before it grants a result build. |
| **Compare the pool with the heap after a collection** (`HeapGuard`) | Chosen too, for what the estimates omit, such as the regions of encoded partials and backups. |

**Measured.** With the footprints alone, no worker exited in either run, but the heaps still peaked at 297 to 299 MB and 1,017 to 1,024 MB after a collection.
With both, one worker got seven jobs that each grew until they were suspended, and then retried together: integer keys with one to four aggregates,
and text keys of 60 to 4,000 bytes, in 1 to 96 partitions. It survived at 96, 300, 600 and 1,024 MB, one run each, and a small job then got its result.
The guard took memory only at 96 MB, eight times.

**Cost.** The guard reads the collection counters in each duty cycle, and runs a full collection when another leaves about nine tenths of a G1 heap occupied.
Throughput and heaps above 1 GB were not measured.

## A root that only just fits

In one of 40 simulated seeds, such a root was suspended at five retries in a row, at the same window. The likely cause is that later windows fill the mergers
while the last input of the oldest still waits for its sender's probe. A worker now frees its mergers before it suspends a job, and admits no backlog
until the oldest window has finished. `WorkerMemoryTest.finishesBacklogWithinFiveMinutesOnRootThatOnlyJustFits` failed without that.
