package dev.ridethrough.sql;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/**
 * The columns that a FROM clause provides.
 *
 * @param qualifiers for each column, the name of its table; empty for a subquery without alias
 */
record Relation(List<String> qualifiers, List<NamedExpression> columns) {
  Relation(String name, List<NamedExpression> columns) {
    this(Collections.nCopies(columns.size(), name), columns);
  }

  /** Returns the columns of this relation, and then those of {@code other}. */
  Relation appendColumns(Relation other) {
    return new Relation(
        Stream.concat(qualifiers.stream(), other.qualifiers.stream()).toList(),
        Stream.concat(columns.stream(), other.columns.stream()).toList());
  }

  /** Applies {@code AS name} or {@code AS name (column, ...)}. */
  Relation applyAlias(SqlNode alias, List<SqlNode> columnNames) {
    String name = alias.toString();
    int nameCount = columnNames.size();
    if (nameCount == 0) {
      return new Relation(name, columns);
    }
    if (nameCount != columns.size()) {
      throw new QueryException(
          SqlErrorCode.SYNTAX_ERROR,
          alias,
          "the query has %d columns, but %s has %d".formatted(columns.size(), name, nameCount));
    }
    return new Relation(
        name,
        IntStream.range(0, nameCount)
            .mapToObj(
                index ->
                    new NamedExpression(
                        columnNames.get(index).toString(), columns.get(index).expression()))
            .toList());
  }

  Optional<NamedExpression> findColumn(SqlIdentifier identifier) {
    List<NamedExpression> matches =
        selectColumns(identifier).stream()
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
                                ", ",
                                selectColumns(identifier).stream()
                                    .map(NamedExpression::name)
                                    .toList()))));
  }

  /** Returns the columns of the table that qualifies {@code identifier}, or all if none does. */
  List<NamedExpression> selectColumns(SqlIdentifier identifier) {
    if (identifier.names.size() == 1) {
      return columns;
    }
    List<NamedExpression> selected =
        IntStream.range(0, columns.size())
            .filter(index -> qualifiers.get(index).equalsIgnoreCase(identifier.names.getFirst()))
            .mapToObj(columns::get)
            .toList();
    if (identifier.names.size() > 2 || selected.isEmpty()) {
      throw new QueryException(
          SqlErrorCode.TABLE_NOT_FOUND,
          identifier,
          "the table of " + identifier + " is not in FROM");
    }
    return selected;
  }
}
