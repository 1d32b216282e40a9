# COUNT(o.*) counted the unmatched rows of a LEFT JOIN

**Found by** a model that tested a job's SQL. It gave 3 where PostgreSQL gives 1. `COUNT(nosuch.*)` was accepted too.

**Cause.** Any name that ends in a star counted as `*`.

**Fix.** A qualified star is refused; the manual never listed it. The same tester saw that `E'it\'s ...'` confuses the tokenizer, which is refused too.

A refusal has a trap: an update planned the stored file again, so a running job with such a query could never have been updated.
`JobPlanner.readStoredSettings` now reads only that file's settings, and a stored query that no longer binds counts as changed.

**Tests.** `RefusedSqlTest`, `UpdatePlannerTest.replacesStoredQueryThatThisReleaseRefuses`.
