package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The names that an expression can use. Those of {@code parent} belong to enclosing queries. */
final class Scope {
  /** A column of a scan. */
  record Origin(ResultScan scan, int columnIndex) {}

  /** A column that USING has merged has the origins of both sides. */
  record Entry(String name, Term term, List<Origin> origins) {}

  /** A table under its name. {@code schema} is null after an alias. */
  record Range(@Nullable String schema, String name, List<Entry> columns) {}

  /** An item of FROM in the engine's SQL. {@code columns} are those of {@code *}. */
  record Source(String sql, List<Entry> columns, List<Range> ranges, List<ResultScan> scans) {
    static final Source EMPTY = new Source("", List.of(), List.of(), List.of());
  }

  /** An entry of WITH. */
  record CommonTable(String alias, List<Relation.Output> outputs) {}

  final Source source;
  final Map<String, CommonTable> commonTablesByName = new HashMap<>();

  /** Every column that was resolved in or through this scope, in that order. */
  final List<Entry> references = new ArrayList<>();

  private final @Nullable Scope parent;

  Scope(@Nullable Scope parent, Source source) {
    this.parent = parent;
    this.source = source;
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTablesByName.get(name);
    return table != null || parent == null ? table : parent.findCommonTable(name);
  }

  /** A column of results may have upper case, which a client need not quote. */
  Entry resolveColumn(List<String> qualifier, String name) {
    Entry column = findColumn(qualifier, name, entry -> entry.name.equals(name));
    if (column == null) {
      column =
          findColumn(
              qualifier,
              name,
              entry ->
                  entry.name.toLowerCase(Locale.ROOT).equals(name) && !entry.origins.isEmpty());
    }
    if (column != null) {
      return column;
    }
    if (!qualifier.isEmpty()) {
      listColumns(qualifier);
    }
    throw SqlState.COLUMN_NOT_FOUND.createError("column \"%s\" does not exist", name);
  }

  /** Returns the columns of {@code qualifier.*}. */
  List<Entry> listColumns(List<String> qualifier) {
    List<Entry> columns = findColumns(qualifier);
    if (columns != null) {
      return columns;
    }
    if (parent == null) {
      throw SqlState.TABLE_NOT_FOUND.createError(
          "missing FROM-clause entry for table \"%s\"", String.join(".", qualifier));
    }
    return parent.listColumns(qualifier);
  }

  private @Nullable Entry findColumn(
      List<String> qualifier, String name, Predicate<Entry> condition) {
    List<Entry> columns = findColumns(qualifier);
    List<Entry> matches = columns == null ? List.of() : columns.stream().filter(condition).toList();
    if (matches.size() > 1) {
      throw SqlState.AMBIGUOUS_COLUMN.createError("column reference \"%s\" is ambiguous", name);
    }
    Entry column = matches.isEmpty() ? null : matches.getFirst();
    if (column == null && parent != null && (qualifier.isEmpty() || columns == null)) {
      column = parent.findColumn(qualifier, name, condition);
    }
    if (column != null) {
      references.add(column);
    }
    return column;
  }

  private @Nullable List<Entry> findColumns(List<String> qualifier) {
    if (qualifier.isEmpty()) {
      return source.columns;
    }
    List<Range> matches =
        source.ranges.stream()
            .filter(range -> range.name.equals(qualifier.getLast()))
            .filter(
                range ->
                    qualifier.size() == 1
                        || qualifier.get(qualifier.size() - 2).equalsIgnoreCase(range.schema))
            .toList();
    if (matches.size() > 1) {
      throw SqlState.AMBIGUOUS_COLUMN.createError(
          "table reference \"%s\" is ambiguous", qualifier.getLast());
    }
    return matches.isEmpty() ? null : matches.getFirst().columns;
  }
}
