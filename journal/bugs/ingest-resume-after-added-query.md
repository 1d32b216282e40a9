# `ingest` could not resume after an added query

**Found by:** an independent tester of the clients.

**How it showed:** a load was killed with two batches in flight, and an update added a one-minute query to the hourly job. Every later run failed, saying that the batches in flight differed.

**Cause:** the progress file has one checksum for the group in flight. Batches followed the submitted plan's panes, but groups followed the current plan's, so the same batches formed other groups.

**Fix:** groups follow the submitted plan too. A group that spans panes of the current plan is sent one batch at a time, so that no batch closes a window of another.

**Test:** `RepeatedLoadTest.resumesGroupInFlightAfterAddedQueryHasShortenedPanes` failed without the fix. The tester's script passes on real processes.

**Cost:** after an update has changed a job's panes, a load may send fewer batches concurrently.
