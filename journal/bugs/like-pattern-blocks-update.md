# A stored `LIKE 'C:\%'` blocked every update of its job

**Found by** the independent tester of [the refused literals](ambiguous-sql-literals.md). After the upgrade from 37541fa, a change of the retention was refused for the pattern.
The suggested `'C:\' || '%'` was refused too, as another query, unless its results were discarded. A comment before the pattern, or a doubled quote in it, evaded the check.

**Cause.** A concatenation has another plan than a literal. The check read only the token directly after `LIKE`.

**Fix.** The error suggests parentheses around the pattern, which keep the plan. The check skips comments, and covers the whole literal.

**Test.** `QueryTextTest.updatesAStoredJobWithABackslashPatternAsTheErrorSuggests` and `refusesATokenThatCalciteReadsDifferently`.
