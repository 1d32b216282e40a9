package dev.ridethrough.postgres.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of FROM. */
public sealed interface Table {
  /** {@code columnNames} rename the first columns. */
  record Alias(String name, List<String> columnNames) {}

  /** A table of results or of the catalog, or an entry of WITH. */
  record Named(@Nullable String schema, String name) implements Table {}

  /** A subquery. */
  record Derived(Query query, boolean isLateral) implements Table {}

  /** A function, whose column is named {@code columnName}. */
  record FunctionCall(Expression.Call call, String columnName) implements Table {}

  /** A table under another name. */
  record Aliased(Table table, Alias alias) implements Table {}

  /** {@code kind} is inner, left, right or full. A cross join is inner and has no condition. */
  record Join(
      String kind,
      Table left,
      Table right,
      @Nullable Expression condition,
      List<String> usingNames,
      boolean isNatural)
      implements Table {}
}
