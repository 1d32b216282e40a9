# An export with new rows above the old ones counted twice

**Found by** the independent tester of the clients and connectors. A newest-first export of 400 rows was loaded, and then one of 1,200 rows that
included it, under another name. In 4 of 6 jobs the exact count was 1,600.

**Cause.** [The overlap check](ingest-overlap.md) compared two samples of the earlier file with two samples of the new one. They matched only if
the first record or the lowest hash was the same.

**Fix.** Every record of the input is compared with the samples of all earlier loads, so an included file is always found. A file's samples are now its
first and last record and its 32 lowest hashes, which also finds most partial overlaps. The progress file's format is the same.

**Cost.** One more hash for each record. Files of one period from different sources that share a sampled line are refused more often, and need `--allow-overlap`.

**Test.** `InputOverlapTest`. The tester's script now gets a refusal in 6 of 6 jobs.
