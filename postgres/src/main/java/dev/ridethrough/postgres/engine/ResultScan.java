package dev.ridethrough.postgres.engine;

import static dev.ridethrough.postgres.engine.SyntaxNodes.createColumn;
import static dev.ridethrough.postgres.engine.SyntaxNodes.createOperation;
import static dev.ridethrough.postgres.engine.SyntaxNodes.getText;
import static dev.ridethrough.postgres.engine.SyntaxNodes.hasClass;
import static dev.ridethrough.postgres.engine.SyntaxNodes.listChildren;

import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.runtime.api.RowSelection;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowLayout;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One table in a FROM clause, and the part of it that the WHERE clause can select.
 *
 * <p>That part is a superset, since the engine still evaluates the whole condition. It follows only
 * from comparisons with constants, which reject NULL, so it holds on either side of an outer join.
 */
final class ResultScan {
  private static final Set<String> VARIABLE_CLASSES =
      Set.of("COLUMN_REF", "SUBQUERY", "PARAMETER", "STAR", "POSITIONAL_REFERENCE");

  /**
   * The column is at least the smallest of {@code operands}, at most the largest, or one of them.
   */
  private record Comparison(
      int columnIndex,
      boolean limitsBelow,
      boolean limitsAbove,
      boolean isStrict,
      List<JsonNode> operands) {}

  private final StatementContext context;
  private final Catalog.Table table;
  private final String alias;
  private final RowLayout layout;
  private final Map<Integer, List<@Nullable Object>> valuesByKeyIndex = new HashMap<>();
  private long fromEndMillis = Long.MIN_VALUE;
  private long toEndMillis = Long.MAX_VALUE;
  private boolean hasValueCondition;
  private boolean selectsOnlyExactRows;
  private boolean hasReadInexactRow;

  ResultScan(StatementContext context, Catalog.Table table, String alias) {
    this.context = context;
    this.table = table;
    this.alias = alias;
    this.layout = table.createLayout();
  }

  /**
   * Limits {@code scans}, and makes each condition on keys keep the row of an unavailable window.
   */
  static void applyCondition(
      List<ResultScan> scans, ObjectNode condition, EngineConnection connection) {
    if (getText(condition, "type").equals("CONJUNCTION_AND")) {
      listChildren(condition)
          .forEach(child -> applyCondition(scans, (ObjectNode) child, connection));
      return;
    }
    List<JsonNode> alternatives = new ArrayList<>();
    for (ResultScan scan : scans) {
      scan.findComparisons(condition)
          .forEach(comparison -> scan.applyComparison(comparison, connection));
      List<Integer> columnIndexes = streamColumns(condition).map(scan::findColumnIndex).toList();
      if (!columnIndexes.isEmpty() && columnIndexes.stream().allMatch(scan.layout::isKeyIndex)) {
        alternatives.add(scan.createUnavailableWindowTest());
      } else {
        scan.hasValueCondition |=
            columnIndexes.stream()
                .anyMatch(
                    index ->
                        index >= RowLayout.FIRST_KEY_INDEX
                            && index != scan.layout.getStatusIndex());
      }
    }
    if (!alternatives.isEmpty()) {
      alternatives.addFirst(condition.deepCopy());
      SyntaxNodes.replaceNode(
          condition, createOperation("CONJUNCTION", "CONJUNCTION_OR", alternatives));
    }
  }

  RowLayout getLayout() {
    return layout;
  }

  /** Returns whether a condition may drop a row because its values are inexact or absent. */
  boolean hasValueCondition() {
    return hasValueCondition;
  }

  boolean hasReadInexactRow() {
    return hasReadInexactRow && !selectsOnlyExactRows;
  }

  RowCursor openCursor() {
    RowSelection selection =
        new RowSelection(
            fromEndMillis, toEndMillis, table.isLatestOnly(), new KeyFilter(valuesByKeyIndex));
    RowCursor rows =
        context.catalog().openScan(table, selection, context.cancellation()::checkCancellation);
    return () -> {
      @Nullable Object[] row = rows.readRow();
      hasReadInexactRow |= row != null && !"exact".equals(row[layout.getStatusIndex()]);
      return row;
    };
  }

  private List<Comparison> findComparisons(JsonNode condition) {
    String type = getText(condition, "type");
    JsonNode left = condition.path("left");
    JsonNode right = condition.path("right");
    List<JsonNode> children = listChildren(condition);
    boolean isEqual = type.equals("COMPARE_EQUAL");
    boolean isGreater = isEqual || type.startsWith("COMPARE_GREATERTHAN");
    boolean isLess = isEqual || type.startsWith("COMPARE_LESSTHAN");
    boolean isStrict = type.endsWith("THAN");
    List<Comparison> candidates =
        switch (type) {
          case "COMPARE_BETWEEN" -> {
            int columnIndex = findColumnIndex(condition.path("input"));
            yield List.of(
                new Comparison(columnIndex, true, false, false, List.of(condition.path("lower"))),
                new Comparison(columnIndex, false, true, false, List.of(condition.path("upper"))));
          }
          case "COMPARE_IN" ->
              List.of(
                  new Comparison(
                      findColumnIndex(children.getFirst()),
                      true,
                      true,
                      false,
                      children.subList(1, children.size())));
          default ->
              List.of(
                  new Comparison(
                      findColumnIndex(left), isGreater, isLess, isStrict, List.of(right)),
                  new Comparison(
                      findColumnIndex(right), isLess, isGreater, isStrict, List.of(left)));
        };
    return candidates.stream()
        .filter(
            each ->
                each.columnIndex >= 0 && each.operands.stream().allMatch(ResultScan::isConstant))
        .toList();
  }

  private void applyComparison(Comparison comparison, EngineConnection connection) {
    int columnIndex = comparison.columnIndex;
    boolean isKeyEquality =
        layout.isKeyIndex(columnIndex) && comparison.limitsBelow && comparison.limitsAbove;
    if (columnIndex == layout.getStatusIndex()
        && comparison.limitsBelow
        && comparison.limitsAbove) {
      selectsOnlyExactRows |=
          comparison.operands.stream().map(SyntaxNodes::findString).allMatch("exact"::equals);
    }
    if (!isKeyEquality && columnIndex >= RowLayout.FIRST_KEY_INDEX) {
      return;
    }
    Kind kind = layout.columns().get(columnIndex).type().kind();
    List<@Nullable Object> values = new ArrayList<>();
    for (Object constant : evaluateOperands(comparison.operands, kind, connection)) {
      Object value = convertConstant(constant, kind);
      if (value == null) {
        return;
      }
      values.add(value);
    }
    if (isKeyEquality) {
      valuesByKeyIndex.put(columnIndex - RowLayout.FIRST_KEY_INDEX, values);
      return;
    }
    List<Instant> times =
        values.stream().map(Instant.class::cast).sorted(Comparator.naturalOrder()).toList();
    long marginNanos = comparison.isStrict ? 1 : 0;
    if (comparison.limitsBelow) {
      fromEndMillis =
          Math.max(
              fromEndMillis,
              convertToEnd(
                  columnIndex, times.getFirst().plusNanos(marginNanos - 1).toEpochMilli() + 1));
    }
    if (comparison.limitsAbove) {
      toEndMillis =
          Math.min(
              toEndMillis,
              convertToEnd(
                  columnIndex, times.getLast().minusNanos(marginNanos).toEpochMilli() + 1));
    }
  }

  /** Returns the end of the first window whose column is at least {@code timeMillis}, or less. */
  private long convertToEnd(int columnIndex, long timeMillis) {
    return columnIndex == RowLayout.WINDOW_END_INDEX
        ? timeMillis
        : table.query().getWindowEnd(timeMillis);
  }

  private static List<@Nullable Object> evaluateOperands(
      List<JsonNode> operands, Kind kind, EngineConnection connection) {
    if (kind == Kind.TIMESTAMP) {
      return connection.evaluateConstants(
          operands.stream()
              .<JsonNode>map(each -> SyntaxNodes.createCast(each, SyntaxNodes.TIMESTAMPTZ))
              .toList());
    }
    boolean areIntegers =
        operands.stream().allMatch(each -> getText(each.at("/value/type"), "id").equals("INTEGER"));
    return areIntegers
        ? operands.stream().<@Nullable Object>map(each -> each.at("/value/value").asLong()).toList()
        : connection.evaluateConstants(operands);
  }

  /** Returns null if the engine may compare the column with {@code constant} after a lossy cast. */
  private static @Nullable Object convertConstant(@Nullable Object constant, Kind kind) {
    return switch (kind) {
      case INT, BIGINT, DECIMAL ->
          (constant instanceof Number && !(constant instanceof Double || constant instanceof Float))
                  || (constant instanceof String text && text.matches("-?\\d+"))
              ? new BigDecimal(constant.toString())
              : null;
      case VARCHAR -> constant instanceof String ? constant : null;
      case BOOLEAN -> constant instanceof Boolean ? constant : null;
      case TIMESTAMP -> constant;
      case DOUBLE -> null;
    };
  }

  private ObjectNode createUnavailableWindowTest() {
    List<JsonNode> tests = new ArrayList<>();
    tests.add(
        createOperation(
            "OPERATOR",
            "COMPARE_IN",
            List.of(
                createColumnAt(layout.getStatusIndex()), SyntaxNodes.createString("unavailable"))));
    for (int keyIndex = 0; keyIndex < layout.keyCount(); keyIndex++) {
      tests.add(
          createOperation(
              "OPERATOR",
              "OPERATOR_IS_NULL",
              List.of(createColumnAt(RowLayout.FIRST_KEY_INDEX + keyIndex))));
    }
    return createOperation("CONJUNCTION", "CONJUNCTION_AND", tests);
  }

  private JsonNode createColumnAt(int columnIndex) {
    return createColumn(alias, layout.columns().get(columnIndex).name());
  }

  /** Returns -1 unless {@code node} names a column of this table. */
  private int findColumnIndex(JsonNode node) {
    List<String> names = node.path("column_names").valueStream().map(JsonNode::asString).toList();
    if (names.isEmpty()
        || names.size() > 2
        || (names.size() == 2 && !names.getFirst().equalsIgnoreCase(alias))) {
      return -1;
    }
    return IntStream.range(0, layout.columns().size())
        .filter(index -> layout.columns().get(index).name().equalsIgnoreCase(names.getLast()))
        .findFirst()
        .orElse(-1);
  }

  /** Leaves out the columns inside subqueries. */
  private static Stream<JsonNode> streamColumns(JsonNode node) {
    if (hasClass(node, "COLUMN_REF")) {
      return Stream.of(node);
    }
    return hasClass(node, "SUBQUERY")
        ? streamColumns(node.path("child"))
        : node.valueStream().flatMap(ResultScan::streamColumns);
  }

  /** A collation changes what is equal, so it counts as a variable. */
  private static boolean isConstant(JsonNode node) {
    return !node.isMissingNode()
        && !VARIABLE_CLASSES.contains(getText(node, "class"))
        && !hasClass(node, "COLLATE")
        && node.valueStream().allMatch(ResultScan::isConstant);
  }
}
