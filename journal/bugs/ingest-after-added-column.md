# After an added column, `ingest` counted input twice or could not resume

**Found by** independent testers of the clients and of the formats. The same command after `job update` was refused as changed input, or from
standard input or another machine counted every record again.

**Cause.** The content ID and the batches covered the records that were valid under the current columns, and Arrow rows were encoded with all current columns.

**Fix.** A text record is sent if any version of the job's columns accepts it, and the gateway decides (`RecordValidator`). An Arrow row has an added column only
from that column's boundary on, and only if it is not NULL. Unsent rows can still gain a value, so the progress file also has a digest of each file's bytes,
and a load of the same bytes keeps its producer ID. A resumed load checks that the batches that it skips have as many records as were answered.

**Without the progress directory**, input still had a new ID if the update made a record after the boundary valid, or gave an Arrow record there a value. An ID from the raw bytes
would differ from the IDs of all earlier loads. Instead, input with a record before a column's boundary is read again without that column, and takes that reading's producer ID,
order of files and last batch (`LoadIdentity`). Everything that an earlier load stored precedes the boundary, so its batches are repeated byte for byte.
The first test of this put the boundary before the stored records, which no ledger does, and was replaced.

A stored batch can end with rejected records, which do not move the boundary, so the column can still change it. Such a repeat is refused. Only
[the ledger's record of the load](ingest-after-restore.md) tells it from a first load across the boundary; a first version guessed from future event times.

**Cost.** SHA-256 over the input. Progress format 2. One more reading for each added column whose boundary follows the first record, and for such a job a copy of standard input on disk.
**Tests.** `RepeatedLoadTest`, `LoadIdentityTest`.
