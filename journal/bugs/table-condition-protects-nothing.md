# A condition on a table did not protect an expression

**Found by** a model that tested tables. `SUM(wh / seconds) ... WHERE m.kind = 'interval'` rejected a record of another kind with `seconds = 0`, so another query's sum was 10 instead of 510.

**Cause.** The gateway has no tables. It computed the expression under those conjuncts of the filter that read none, which also evaluated a `CAST` that the table's condition should have protected.

| option | verdict |
| --- | --- |
| Keep it in the gateway, and make a failure NULL | The same results, but the plan needs a new stored flag. |
| Move only the expressions that can fail | Nearly all arithmetic can overflow, so it saves little and adds a list of operators. |
| **Guard it with the whole filter** | Chosen. The guard has a lookup, so workers compute it, as they already did for `FILTER`. |

**Cost.** Under an inner join or a condition on a table, a failure in a matching record is now NULL instead of a rejection, and workers instead of gateways spend the CPU time. A plain column needs no computation.

**Test.** `TableJoinTest.rejectsNoRecordThatConditionOnTableMayExclude`.
