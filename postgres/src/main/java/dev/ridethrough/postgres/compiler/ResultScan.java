package dev.ridethrough.postgres.compiler;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.TextValues;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.runtime.api.RowSelection;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One table in a FROM clause, and the part of it that the WHERE clause can select.
 *
 * <p>That part is a superset, since the engine still evaluates the whole condition. It follows only
 * from comparisons with constants, which reject NULL, so it holds on either side of an outer join.
 */
final class ResultScan {
  private final Compilation compilation;
  private final Catalog.Table table;
  private final RowLayout layout;
  private final int number;
  private final List<String> aliases;
  private final Map<Integer, List<@Nullable Object>> valuesByKeyIndex = new HashMap<>();
  private long fromEndMillis = Long.MIN_VALUE;
  private long toEndMillis = Long.MAX_VALUE;
  private boolean hasValueCondition;
  private boolean selectsOnlyExactRows;
  private boolean hasReadInexactRow;
  private boolean hasPendingWindows;

  ResultScan(Compilation compilation, Catalog.Table table) {
    this.compilation = compilation;
    this.table = table;
    this.layout = table.createLayout();
    this.number = compilation.addScan(layout.columns(), this::openCursor);
    this.aliases =
        layout.columns().stream().map(column -> compilation.createAlias(column.name())).toList();
    compilation.resultScans.add(this);
  }

  String formatSql() {
    return Engine.SCAN_FUNCTION_NAME
        + "("
        + number
        + ") AS "
        + compilation.createAlias(table.name())
        + "("
        + String.join(", ", aliases)
        + ")";
  }

  List<Scope.Entry> listColumns() {
    List<Scope.Entry> entries = new ArrayList<>();
    for (Column column : layout.columns()) {
      int index = entries.size();
      PostgresType base = PostgresType.fromColumnType(column.type());
      Term term =
          new Term(
              aliases.get(index),
              new DataType(base, base == PostgresType.NUMERIC ? column.type().scale() : 0, false));
      if (term.type().scale() > DataType.MAX_FIXED_SCALE) {
        term = new Casts(compilation).changeScale(term, DataType.NUMERIC);
      }
      entries.add(new Scope.Entry(column.name(), term, List.of(new Scope.Origin(this, index))));
    }
    return entries;
  }

  /**
   * Takes one condition of WHERE, which reads {@code columns}. Returns whether it reads only this
   * table's keys, and so must keep the row of an unavailable window.
   */
  boolean applyCondition(List<Scope.Entry> columns, Comparisons.@Nullable Restriction restriction) {
    List<Integer> indexes = columns.stream().map(this::findColumnIndex).toList();
    if (restriction != null
        && columns.size() == 1
        && indexes.getFirst() >= 0
        && restriction.operand().equals(columns.getFirst().term())) {
      applyRestriction(indexes.getFirst(), restriction);
    }
    if (!indexes.isEmpty() && indexes.stream().allMatch(layout::isKeyIndex)) {
      return true;
    }
    hasValueCondition |=
        indexes.stream()
            .anyMatch(
                index -> index >= RowLayout.FIRST_KEY_INDEX && index != layout.getStatusIndex());
    return false;
  }

  Term createUnavailableWindowTest() {
    StringBuilder sql =
        new StringBuilder("(" + aliases.get(layout.getStatusIndex()) + " = 'unavailable'");
    for (int keyIndex = 0; keyIndex < layout.keyCount(); keyIndex++) {
      sql.append(" AND ")
          .append(aliases.get(RowLayout.FIRST_KEY_INDEX + keyIndex))
          .append(" IS NULL");
    }
    return new Term(sql.append(')').toString(), DataType.BOOL);
  }

  /** Returns whether a condition may drop a row because its values are inexact or absent. */
  boolean hasValueCondition() {
    return hasValueCondition;
  }

  boolean hasReadInexactRow() {
    return hasReadInexactRow && !selectsOnlyExactRows;
  }

  /** Returns whether the range had a closed window without a result when it was read. */
  boolean hasPendingWindows() {
    return hasPendingWindows;
  }

  private RowCursor openCursor(BitSet columnIndexes) {
    RowSelection selection =
        new RowSelection(
            fromEndMillis, toEndMillis, table.isLatestOnly(), new KeyFilter(valuesByKeyIndex));
    Catalog catalog = compilation.context.catalog();
    // This comes first, because a window may get its result after the scan has passed it.
    hasPendingWindows |= catalog.hasPendingWindows(table, selection);
    RowCursor rows =
        catalog.openScan(table, selection, compilation.context.cancellation()::checkCancellation);
    rows.selectColumns(columnIndexes);
    return () -> {
      @Nullable Object[] row = rows.readRow();
      hasReadInexactRow |= row != null && !"exact".equals(row[layout.getStatusIndex()]);
      return row;
    };
  }

  private void applyRestriction(int columnIndex, Comparisons.Restriction restriction) {
    String operator = restriction.operator();
    List<Object> values =
        restriction.constants().stream()
            .map(Term::findValue)
            .filter(Objects::nonNull)
            .map(Objects::requireNonNull)
            .toList();
    DataType type = restriction.constants().getFirst().type();
    if (values.isEmpty() || !operator.matches("=|[<>]=?")) {
      return;
    }
    if (columnIndex < RowLayout.FIRST_KEY_INDEX) {
      LongSummaryStatistics micros =
          values.stream().mapToLong(Long.class::cast).summaryStatistics();
      long marginMicros = operator.contains("=") ? 0 : 1;
      if (!operator.contains("<")) {
        fromEndMillis =
            Math.max(
                fromEndMillis,
                convertToEnd(columnIndex, Math.ceilDiv(micros.getMin() + marginMicros, 1_000)));
      }
      if (!operator.contains(">")) {
        toEndMillis =
            Math.min(
                toEndMillis,
                convertToEnd(
                    columnIndex, Math.floorDiv(micros.getMax() - marginMicros, 1_000) + 1));
      }
    } else if (operator.equals("=") && columnIndex == layout.getStatusIndex()) {
      selectsOnlyExactRows |= values.stream().allMatch("exact"::equals);
    } else if (operator.equals("=") && layout.isKeyIndex(columnIndex) && !type.isFloat()) {
      List<@Nullable Object> keys = new ArrayList<>();
      for (Object value : values) {
        Object key = Conversions.convertToWire(value, type.base());
        keys.add(key instanceof Long integer ? BigDecimal.valueOf(integer) : key);
        if (value instanceof String text && text.contains(TextValues.ESCAPED_NUL)) {
          return;
        }
      }
      valuesByKeyIndex.put(columnIndex - RowLayout.FIRST_KEY_INDEX, keys);
    }
  }

  /** Returns the end of the first window whose column is at least {@code timeMillis}, or less. */
  private long convertToEnd(int columnIndex, long timeMillis) {
    return columnIndex == RowLayout.WINDOW_END_INDEX
        ? timeMillis
        : table.query().getWindowEnd(timeMillis);
  }

  /** Returns -1 unless {@code column} is one of this table's. */
  private int findColumnIndex(Scope.Entry column) {
    return column.origins().stream()
        .filter(origin -> origin.scan() == this)
        .mapToInt(Scope.Origin::columnIndex)
        .findFirst()
        .orElse(-1);
  }
}
