# The order of `ingest`'s files changed the input's identity

**Found by** an independent tester of the clients. `ingest a b`, and then `ingest b a` without the progress directory, counted both files twice.

**Cause.** The content ID hashed records in reading order, and records of equal time kept that order in the batches.

**Fix.** Several files are first written to a temporary file, and then hashed and sorted in the order of their first records (`InputOrder`).
A hash that ignores the order of all records was rejected: it would also change the ID of every single file that an earlier release has loaded.
A load that has a progress file for the order of the command line keeps that order.

**Cost.** One more pass and copy on disk for several files. Their ID can differ from an earlier release's, so repeating such a load needs its progress directory.

**Test.** `RepeatedLoadTest`.

An independent tester of the fix found that a resumed load crashed at its first rejection: the reordered examples were an immutable list (`RepeatedLoadTest.reportsRejectionOfResumedLoad`).
