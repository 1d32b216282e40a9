# CAST to TIMESTAMP(0) kept the milliseconds

**Found by** a model that compared scripts with Flink. Three records in two seconds counted as three distinct seconds.

**Cause.** `bindCast` read a precision only for `VARCHAR`.

**Fix.** A precision below 3 truncates, as in Flink. The existing operator for a window's start does it, so no stored plan changes its format.

**Tests.** `QuerySemanticsTest`. `ExpressionGenerator` draws the cast.
