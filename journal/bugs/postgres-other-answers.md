# Statements gave other answers than PostgreSQL

**Found by** three models, which tested the ways in and out, the assumptions about other systems, and the manual.

**Symptom.** 0.145 became 0 in a `CASE`, a join summed to 140 instead of 70, a correlated subquery compared a row with itself, quotients were truncated, two local hours merged, `BST` was UTC+6, and a backslash did not escape in `LIKE`. Describe announced `integer` for a column that arrived as text.

**Cause.** Some came from writing DuckDB's tree back as text, and the rest from DuckDB's own rules for types, calendars and text.

**Fix.** [the compiler](../postgres-compiler.md), whose page has the cost.

**Test.** `DifferentialTest`, with the reported statements in `statements.sql`, and `SelectTest.sendsTheTypeThatItHasDescribed`.
