# After an added column, `ingest` counted input twice or could not resume

**Found by** independent testers of the clients and of the formats. The same command after `job update` was refused as changed input, or from
standard input or another machine counted every record again.

**Cause.** The content ID and the batches covered the records that were valid under the current columns, and Arrow rows were encoded with all current columns.

**Fix.** A text record is sent if any version of the job's columns accepts it, and the gateway decides (`RecordValidator`). An Arrow row has an added column only
from that column's boundary on, and only if it is not NULL. Unsent rows can still gain a value, so the progress file also has a digest of each file's bytes,
and a load of the same bytes keeps its producer ID. A resumed load checks that the batches that it skips have as many records as were answered.

**Limit.** Without the progress directory, input has a new ID if the update makes one of its records after the boundary valid, or gives an Arrow record after the
boundary a value. An ID from the raw bytes would avoid that, but would differ from the IDs of all earlier loads.

**Cost.** SHA-256 over the input. Progress format 2. **Test.** `RepeatedLoadTest`.
