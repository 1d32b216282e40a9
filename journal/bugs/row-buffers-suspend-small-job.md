# Buffered rows suspended a job with 20 groups

**Found by** a model that tested limits. A query grouped by 20 texts of 250 characters, or by a table's 10 texts, on workers of 96 MB.

**Cause.** Each aggregation in each partition deferred up to 4 MB of rows, in arrays of up to twice that, however small its state was. Deferring pays only when the state exceeds the cache.

**Fix.** The limit is twice the state, from 256 kB to 4 MB.

**Test.** `FewLongKeysTest`.
