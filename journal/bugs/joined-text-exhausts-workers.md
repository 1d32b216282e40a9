# Joined texts ended the workers

**Found by** a model that tested tables. 100,000 records that joined texts of 20,000 characters ended three workers of 512 MiB (`long-joined-text-kills-workers`).
So did a text of 2,000 characters that was joined to 100,000 groups (`joined-text-after-aggregation-kills-workers`).

**Cause.** A join copies the text for each row. `BlockJoiner` did that for a whole block, and the estimate of a result's build ignored the tables.

**Fix.** `BlockJoiner` first counts the matched bytes, and joins in slices of at most 1 MiB of text.
A build's estimate assumes that each row joins the column's longest text. If that does not fit the heap, the build runs with half of the free memory, and counts the texts that it reads.
Beyond that, the window is `unavailable` with the heap that it needs. The longest text alone would have refused every large window of a table with one long value.

**Test.** `TableMemoryTest.joinsLongTextsInSlices` and `JoinedTextBuildTest`.

**Cost.** One more pass over the matches of each text lookup, and a second lookup of the keys in a block that is sliced.
