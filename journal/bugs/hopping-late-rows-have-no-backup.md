# Late rows left a hopping window without backups

**Found by** its developer, who listed it as a limit of late records. One late row for an earlier slice stopped all slice backups of the operator, so after a failure its windows waited for replay.

**Cause.** A slice's backup had no field for the rows that arrived in it for other slices, and the primary merges those rows once no result has to leave them out.

**Fix.** `OpenWindowLateRows` keeps a copy of them by position while one of their windows is open, and the slice's backup carries it exactly. A restored operator uses the copy for the positions that it has not read.
Revisions still read those positions from the log. Such slices follow the last field of the backup message, where a standby of the previous release ignores them and replays as before.

**Cost.** A second copy of those rows, for the length of one window.

**Test.** `LimitedReplayTest.restoresLateRowsOfHoppingWindowFromBackups`.
