# A quoted name ran as SQL, and reached another team's rows

**Found by** a model that tested the ways in and out.

**Symptom.** `SELECT "TEXT".*` ran TEXT after all checks. A team read the rows of another team's open scan, and replaced a macro, which changed the quotients of every session.

**Cause.** DuckDB's tree was checked, but the text that it generated from that tree ran, and it does not quote the name before a star. Scan IDs were shared by all sessions, and the catalog was writable.

**Fix.** Three independent measures. In [the compiler](../postgres-compiler.md), no name of a client enters the engine's SQL. A scan's number is an index into the calling query's own plan. The catalog is a read-only file, and the settings are locked.

**Test.** `SelectTest.neverRunsQuotedNameAsSql` and `EngineIsolationTest`. The script that showed the bug expects the quotient `777`; it must now expect PostgreSQL's `777.0000000000000000`.
