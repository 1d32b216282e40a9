# A discarded query made valid records `late`

**Found by** a model that tested the clients. `--discard` removed a query with windows of a minute from a backfill whose input was ahead of the watermark. Records of the remaining query's open hour were then `late`.

**Cause.** The query's windows closed up to the update's boundary, which follows every stored row.

**Fix.** Its `QueryLifetime` stores the ledger's closing time at the update, after which its windows make no row late. With lateness they make none final either.
In a job with split panes its panes still close, as splits, so that checkpoints continue. A flag in the update (version 4) selects the rule, so stored updates of earlier releases give the same decisions as before.

**Test.** `DiscardedQueryTest`. The tester's script exits with 0.
