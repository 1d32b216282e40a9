# A late error ended a PostgreSQL result as if it were complete

**Symptom.** A `SELECT` that failed after its first rows, as at a failed cast in row 500,000, returned the earlier rows and `CommandComplete`.

**Cause.** DuckDB's JDBC `ResultSet` takes a failed fetch from a streamed result for its end. The session checked for its own scan's failure and for a cancellation, but could not see the engine's errors.

**Found by** a test that was written for a faster reader, and that ran the old reader too. Every earlier test of an error failed in the first chunk.

**Fix.** `ChunkRows` reads all results through the driver's chunk interface, and asks for the result's error at its end. Columns that this interface cannot read are cast first.
`SelectTest.streamsRowsUpToALateError` failed with the `ResultSet`.
