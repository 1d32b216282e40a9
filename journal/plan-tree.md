# A plan tree, and one plan format for the coming SQL

## Problem

A query was a list of reductions and a fixed `OutputPlan`: join, HAVING, ranking, projection. Nested aggregates, joins and unions did not fit it.
The root boxed every key and measure before it dropped any row. A reduction's behavior was spread over five classes, partly in `instanceof` tests,
and backups would have omitted values for a new reduction by default.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Columns of `IntervalTable` | Views: of the merger's vectors, of selected rows, and of expressions. Only served values are retained. | A `MeasureColumn` for every operator's output. It holds 128-bit integers, but an expression may exceed that, or be text or unknown. Expressions still evaluate `BigDecimal` row by row; primitive columns can implement the same interface. |
| A query's several reductions | `OneToOneJoin`, with any number of inputs. It throws if a key is missing. | A chain of inner joins. It would drop such a key silently, and hundreds of distinct counts would nest the JSON as deeply. |
| Window columns | The node `WindowBounds`. | A new kind of expression, which the gateway's evaluator would have to refuse. |
| A ranking without bounds | One row of unknown values, which makes its group unavailable. | `limit` uncertain rows: up to 10,000 for each group. |
| A ranked value that is not selected | A further root column, which must fit the budget. | A special case for rankings in the budget check. |
| Lookup joins | The expression operator `LOOKUP`. It serves before and after an aggregation, and chains by nesting. | A join list for records and a node for results: two forms of one meaning. |
| `MeasureAccuracy` | `EXACT` or `BOUNDED`, stored for each measure. It decides only rounding. | A third value for ranked measures. Omission is independent of rounding: a variance term is never rounded, but may be omitted for a light member. So `ReductionOperator.allowsOmission` decides that, with no default. Whether backups may spend the absolute budget belongs to a query, not to a shared measure, and is derived from its tree. |
| Stored plans | `Format3Output` converts a query when it is read. | Planning the stored text again. After updates, indexes depend on the job's history. |
| `JobDefinition` | An interface for a tree of located values, which YAML implements. | Copying YAML into records, which expands aliases before any key is checked. |

With intervals, `TopN` may list other members than the exact ranking has. That is a valid result, but not a valid input of an aggregate.
So `PlanValidator` allows only the root projection above it, and only a `TopN` above a ranking reduction.

## Later additions

The format was made with room for more SQL. [Composite queries](composite-queries.md) and [cumulative windows](cumulative-windows.md) now use it.
A ranking below another operator has bounds of each row's rank instead (`RankOperator`).

## Evidence

- `StoredPlanConversionTest`: the plans that three releases made of six queries equal today's plans after the conversion.
- `TableOperatorPropertyTest`: 2,000 seeds for each operator.
- A wrong guess was that the memory estimate could stay. A result of two columns now retains 268 to 286 bytes a row, however many measures or reductions
  it reads, while the estimate was 872 to 2,116. `BuildEstimatorTest` failed, and the estimate no longer counts unserved measures.
- The loops over rows and keys are unchanged. Speed was not measured.
