# `ingest` refused Arrow record batches far below 512 MiB

**Found by** the independent tester of the clients and connectors. One record batch of 8,000,001 rows (129 MiB), or of 2.1M rows with 20 columns (68 MiB), ended the load with an error.

**Cause.** The command parsed a whole record batch under the limits of an HTTP request.

**Fix.** A part of the stream that exceeds those limits is parsed in slices of at most 2^20 rows, which are halved until they fit. Other parts are parsed whole as before,
because the check for numeric dates applies to a whole batch, and a resumed load must have the same records.

**Cost.** Each slice decodes the dictionaries again. Dictionaries that alone decode to over 256 MiB are still refused.

**Test.** `LargeArrowBatchTest` fails without the slices. Both files now load on real processes.
