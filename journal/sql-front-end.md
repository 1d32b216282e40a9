# SQL front end: Calcite's parser, with our own binder

## Problem

A query that is planned wrongly gives wrong numbers with an `exact` label. The engine runs one
pipeline (filter, window, group, filter, rank, project), so the front end has to map everything it
accepts onto that, and refuse the rest with a line and a cause.

## Options

1. **Calcite's validator and `SqlToRelConverter`, then match the `RelNode` tree.** This was the
   starting plan. A prototype converted `TUMBLE` with a top-N in about 1.2 s cold and 20 ms warm. It
   also showed that `SUM(energy_wh) AS energy_wh ... QUALIFY ... ORDER BY SUM(energy_wh)`, which is
   Gridwell's own query, silently becomes `SUM(SUM(...))`. We would have had to rewrite the syntax
   tree before validation, replace the type system (sums beyond 64 bits, the scale of a quotient),
   and still check the output against a list of accepted shapes.
2. **Calcite's parser, and a binder over its syntax tree.** Chosen. Subqueries are flattened by
   substitution, every node has its line, and each `switch` ends in a refusal that names the node.
   The price is that name resolution and type checks are ours, so they need a second engine as a check.
3. **Our own grammar.** Not built. It would drop Calcite's 46 jars, but unsupported SQL would be a
   syntax error instead of "JOIN is not supported".

Option 1 was not built beyond the prototype, so the choice rests on the defect, not on a timing.

## What we found on the way

- **YAML folding changes SQL.** `sql: >` joins lines, so a `-- comment` would swallow the clauses
  after it, and the query could still be valid without its `HAVING`. We take a block scalar's text
  from the file unfolded, which also makes error lines exact. That needs node positions, so the
  file is read with SnakeYAML Engine directly and not through Jackson.
- **Expressions run before the log, for all queries at once.** `SUM(a / b) ... WHERE b <> 0` would
  have rejected records with `b = 0`, and so changed the job's other queries. A derived column is
  therefore NULL wherever its query's filter fails.
- **Substitution is exponential.** Thirty nested `SELECT id + id AS id` are 2^30 nodes, hence the
  limit on nodes. The limit on depth first refused a chain of 100 `OR`s; chains are now flattened.
- Our token pre-pass took 4.3 s on 20,000 unclosed `/*`, because each rescanned the rest. An
  unclosed comment is now one token.

## Check against H2

`GeneratedQueriesTest` generates jobs, runs them through the planner, blocks, operators and result
builder, and compares every window with H2: once from exact state, and once with a random prefix of
each partition restored from a rounded backup.

`mvn -pl sql -am test -Dtest='GeneratedQueriesTest,JobFileTest' -Dsql.seeds=2000 -Dsql.mutants=60000`
checked 24,000 queries and 106,044 windows, with 976,906 served rows whose bounds had a width. There
was no mismatch. 60,000 mutated job files raised nothing but `JobFileException`.

The default 30 seeds catch each of three planted bugs: a ranked row without the bound of its
position, ranking in partitions despite `HAVING`, and interval arithmetic that ignores the left
operand's upper bound and a zero divisor.

Both failures during its development were on the reference side. One template expected 6 digits
where our rule gives 7. And H2 2.4.240 throws `ArrayIndexOutOfBoundsException` for some queries with
`FILTER` and more aggregates than output columns, which constant columns avoid.

H2 was preferred to DuckDB because it is pure Java and divides decimals exactly. Where engines
legitimately differ (the scale of `AVG`, division by zero in an output), the reference query spells
out our rule, so those rules are checked by `QuerySemanticsTest` and not independently.
