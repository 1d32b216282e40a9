# `LIMIT` and pending windows gave a partial answer without a warning

**Found by** models that tested the ways in and out, and the manual.

**Symptom.** `ORDER BY total DESC NULLS LAST LIMIT 1` dropped an unavailable window silently. A sum right after the close of a backfill was 19,200 of 432,000, from rows that were all exact.

**Cause.** `LIMIT` did not count as hiding rows. A closed window has no row until it is computed, so no inexact row was read.

**Fix.** `LIMIT` and `OFFSET` count. Before a scan, the gateway compares the ledger's closed input in the scan's range with the windows that have a result. That costs one barrier of the ledger for each scan, except of `QUERY_latest`.

**Test.** `SelectTest.warnsIfInexactRowsMayBeHidden` and `warnsIfRangeHasClosedWindowWithoutResult`, and `ResultServiceTest.findsClosedWindowWithoutResult`.
