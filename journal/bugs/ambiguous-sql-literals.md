# Three literals had another meaning than in other dialects

**Found by** the independent tester of the clients and connectors. Compared with PostgreSQL, `LIKE 'a\_b'` matched other rows, `1./4` was 0, and a timestamp literal lost
its fraction of a millisecond, which changed a comparison.

**Fix.** A submission or update with one of them is refused, and the error names the unambiguous form. Stored jobs keep their meaning.

**Rejected option.** A backslash as the escape character would silently change the patterns of users who rely on the SQL standard.

**Test.** `QueryTextTest.refusesATokenThatCalciteReadsDifferently`. The tester's `LIKE` script now gets the refusal; the other two had no script.
