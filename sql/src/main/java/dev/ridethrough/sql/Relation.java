package dev.ridethrough.sql;

import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlIdentifier;

/** The columns that a FROM clause provides. {@code name} is empty for a subquery without alias. */
record Relation(String name, List<NamedExpression> columns) {
  Optional<NamedExpression> findColumn(SqlIdentifier identifier) {
    checkQualifier(identifier);
    List<NamedExpression> matches =
        columns.stream()
            .filter(column -> column.name().equalsIgnoreCase(identifier.names.getLast()))
            .toList();
    if (matches.size() > 1) {
      throw new QueryException(
          SqlErrorCode.AMBIGUOUS_COLUMN,
          identifier,
          "the column name " + identifier + " is ambiguous");
    }
    return matches.stream().findFirst();
  }

  NamedExpression getColumn(SqlIdentifier identifier) {
    return findColumn(identifier)
        .orElseThrow(
            () ->
                new QueryException(
                    SqlErrorCode.COLUMN_NOT_FOUND,
                    identifier,
                    "the column %s does not exist; the columns are %s"
                        .formatted(
                            identifier,
                            String.join(
                                ", ", columns.stream().map(NamedExpression::name).toList()))));
  }

  void checkQualifier(SqlIdentifier identifier) {
    if (identifier.names.size() > 2
        || (identifier.names.size() == 2 && !identifier.names.getFirst().equalsIgnoreCase(name))) {
      throw new QueryException(
          SqlErrorCode.TABLE_NOT_FOUND,
          identifier,
          "the table of " + identifier + " is not in FROM");
    }
  }
}
