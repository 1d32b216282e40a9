package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/** A column of a table or subquery. */
record NamedExpression(String name, Expression expression) {
  /** Checks the names of a result's columns. */
  static void checkNames(
      SqlNode node, List<NamedExpression> keyColumns, List<NamedExpression> rowColumns) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (NamedExpression column :
        Stream.concat(keyColumns.stream(), rowColumns.stream()).toList()) {
      if (column.name().isEmpty()) {
        throw new QueryException(
            SqlErrorCode.INVALID_GROUPING,
            node,
            "an expression in GROUP BY must be selected, to name it");
      }
      if (!names.add(column.name())) {
        throw new QueryException(
            SqlErrorCode.DUPLICATE_COLUMN,
            node,
            "two output columns have the name " + column.name());
      }
    }
    if (rowColumns.stream().anyMatch(column -> column.name().equals("bounds"))) {
      throw new QueryException(
          SqlErrorCode.RESERVED_NAME,
          node,
          "the output name 'bounds' is reserved for error bounds");
    }
  }
}
