# `--close-windows` closed the windows of a removed query

**Found by** the independent tester of the clients and connectors. A job had an hourly query and a discarded weekly one. Loading one day with `--close-windows` closed the whole week,
so the next day's file was `late`: 24 of 48 records counted.

**Cause.** `IngestCommand.finishWindows` took the latest window end of all queries in the plan, which keeps the removed ones.

**Fix.** `JobPlan.findLastActiveEnd` counts only the windows that a query publishes. No other code of the CLI or the client iterates over a plan's queries.

**Test.** `UpdatePlannerTest.endsTheWindowsOfAnEventTimeWithThoseThatAQueryPublishes`. The tester's script now counts 48.
