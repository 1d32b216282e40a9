# One query's text ended all sessions of a gateway

**Found by** the review of known limits.

**Symptom.** Nested calls of `replace`, or a long constant in each row, passed the limit of the query process, which then ended.

**Cause.** DuckDB's limit does not count the text in its vectors.

**Fix.** Java computes every function that lengthens text, and each query has a budget for the text of its current chunks. If a query has a long constant, `string_agg` or `array_agg`, its output counts too. The size of the compiled SQL is limited. A join that repeats a long aggregate still passes the limit inside one operator, where nothing can stop it; that [now ends only a process without sessions](../postgres-engine-process.md).

**Test.** `SessionLifetimeTest.endsOnlyTheStatementThatBuildsTooMuchText`; `endsOnlyTheStatementThatRepeatsALongAggregate`, which was expected to fail; `EngineProcessTest`.
