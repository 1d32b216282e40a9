package dev.ridethrough.sqloracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** H2's answer for one window, against which results in the API's JSON form are checked. */
public final class ExpectedWindow {
  private final GeneratedQuery query;
  private final String description;

  /** The rows of each group, in order of rank. */
  private final Map<List<@Nullable Object>, List<Map<String, @Nullable Object>>> groups =
      new HashMap<>();

  ExpectedWindow(
      long seed, GeneratedQuery query, long startMillis, List<Map<String, @Nullable Object>> rows) {
    this.query = query;
    this.description = "seed=%d windowStart=%d sql=%s".formatted(seed, startMillis, query.sql());
    for (Map<String, @Nullable Object> row : rows) {
      groups
          .computeIfAbsent(selectValues(query.keyNames(), row::get), _ -> new ArrayList<>())
          .add(row);
    }
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Throws AssertionError unless the result keeps every promise that its labels make. */
  public void checkResult(JsonNode result) {
    String windowStatus = result.path("status").asString();
    int expectedGroupCount = windowStatus.equals("unavailable") ? 0 : groups.size();
    checkEqual("group count", result.path("groups").size(), expectedGroupCount, result);
    var remainingGroups = new HashMap<>(groups);
    for (JsonNode group : result.path("groups")) {
      var rows = remainingGroups.remove(readValues(query.keyNames(), group.path("key")));
      if (rows == null) {
        throw createFailure("the group is unexpected or repeated", group);
      }
      String status = group.path("status").asString();
      if (windowStatus.equals("exact")) {
        checkEqual("group status", status, "exact", group);
      }
      int limit = query.ranking() == null ? rows.size() : query.ranking().limit();
      int rowCount = status.equals("unavailable") ? 0 : Math.min(limit, rows.size());
      checkEqual("row count", group.path("rows").size(), rowCount, group);
      if (query.ranking() == null && rowCount > 1) {
        checkUnorderedGroup(group, rows, status.equals("exact"));
      } else if (status.equals("exact")) {
        checkExactGroup(group, rows);
      } else if (status.equals("approximate")) {
        checkApproximateGroup(group, rows);
      }
    }
  }

  private void checkExactGroup(JsonNode group, List<Map<String, @Nullable Object>> rows) {
    for (int index = 0; index < group.path("rows").size(); index++) {
      JsonNode row = group.path("rows").get(index);
      for (List<String> names : List.of(query.memberNames(), query.valueNames())) {
        checkEqual(
            "row " + index + " " + names,
            readValues(names, row),
            selectValues(names, rows.get(index)::get),
            group);
      }
      checkEqual("rownum", row.path("rownum").asInt(index + 1), index + 1, group);
    }
  }

  /**
   * Exact rows must match one to one. An approximate row must contain some row with its members.
   */
  private void checkUnorderedGroup(
      JsonNode group, List<Map<String, @Nullable Object>> rows, boolean isExact) {
    List<String> exactNames =
        Stream.concat(
                query.memberNames().stream(),
                isExact ? query.valueNames().stream() : Stream.empty())
            .toList();
    List<Map<String, @Nullable Object>> remainingRows = new ArrayList<>(rows);
    for (JsonNode row : group.path("rows")) {
      Map<String, @Nullable Object> match =
          remainingRows.stream()
              .filter(
                  expected ->
                      readValues(exactNames, row).equals(selectValues(exactNames, expected::get)))
              .filter(expected -> isExact || containsRow(row, expected))
              .findFirst()
              .orElseThrow(
                  () ->
                      createFailure(
                          "the row %s matches none of %s".formatted(row, remainingRows), group));
      if (isExact) {
        remainingRows.remove(match);
      }
    }
  }

  private boolean containsRow(JsonNode row, Map<String, @Nullable Object> expected) {
    try {
      query.valueNames().forEach(name -> checkValue(row, name, expected.get(name)));
      return true;
    } catch (AssertionError _) {
      return false;
    }
  }

  private void checkApproximateGroup(JsonNode group, List<Map<String, @Nullable Object>> rows) {
    Map<List<@Nullable Object>, Map<String, @Nullable Object>> unlisted = new LinkedHashMap<>();
    rows.forEach(row -> unlisted.put(selectValues(query.memberNames(), row::get), row));
    String rankedName = query.valueNames().getFirst();
    JsonNode servedRows = group.path("rows");
    for (int index = 0; index < servedRows.size(); index++) {
      JsonNode row = servedRows.get(index);
      var memberRow = unlisted.remove(readValues(query.memberNames(), row));
      if (memberRow == null) {
        throw createFailure("the member of row " + index + " is unexpected or repeated", group);
      }
      query.valueNames().forEach(name -> checkValue(row, name, memberRow.get(name)));
      checkValue(row, rankedName, rows.get(index).get(rankedName));
    }
    GeneratedQuery.Ranking ranking = query.ranking();
    JsonNode lastBounds = servedRows.get(servedRows.size() - 1).path("bounds").path(rankedName);
    for (Map<String, @Nullable Object> row : unlisted.values()) {
      if (ranking != null && row.get(rankedName) instanceof BigDecimal value) {
        boolean covered =
            ranking.descending()
                ? value.compareTo(lastBounds.path(1).decimalValue()) <= 0
                : value.compareTo(lastBounds.path(0).decimalValue()) >= 0;
        checkEqual("the last row covers the unlisted " + row, covered, true, group);
      }
    }
  }

  private void checkValue(JsonNode row, String name, @Nullable Object trueValue) {
    if (!(trueValue instanceof BigDecimal trueNumber)) {
      checkEqual(name, convertJson(row.path(name)), trueValue, row);
      return;
    }
    if (!row.path("bounds").path(name).isArray()) {
      throw createFailure(name + " has no bounds, and should be " + trueNumber, row);
    }
    BigDecimal lower = row.path("bounds").path(name).path(0).decimalValue();
    BigDecimal upper = row.path("bounds").path(name).path(1).decimalValue();
    BigDecimal served = row.path(name).decimalValue();
    for (BigDecimal number : List.of(trueNumber, served)) {
      if (number.compareTo(lower) < 0 || number.compareTo(upper) > 0) {
        throw createFailure("the bounds of " + name + " exclude " + number.toPlainString(), row);
      }
    }
    BigDecimal magnitude = lower.max(upper.negate()).max(BigDecimal.ZERO);
    BigDecimal budget = query.absoluteBudget().max(query.relativeBudget().multiply(magnitude));
    if (served.subtract(lower).max(upper.subtract(served)).compareTo(budget) > 0) {
      throw createFailure("the bounds of " + name + " exceed the budget " + budget, row);
    }
  }

  private void checkEqual(
      String subject, @Nullable Object actual, @Nullable Object expected, JsonNode context) {
    if (!Objects.equals(actual, expected)) {
      throw createFailure("%s is %s, expected %s".formatted(subject, actual, expected), context);
    }
  }

  private AssertionError createFailure(String message, JsonNode context) {
    return new AssertionError("%s\n%s\nin %.2000s".formatted(message, description, context));
  }

  private static List<@Nullable Object> readValues(List<String> names, JsonNode object) {
    return selectValues(names, name -> convertJson(object.path(name)));
  }

  private static List<@Nullable Object> selectValues(
      List<String> names, Function<String, @Nullable Object> reader) {
    return names.stream().map(reader).toList();
  }

  private static @Nullable Object convertJson(JsonNode value) {
    return switch (value.getNodeType()) {
      case NULL -> null;
      case NUMBER -> value.decimalValue().stripTrailingZeros();
      case BOOLEAN -> value.booleanValue();
      case STRING -> value.stringValue();
      default -> value;
    };
  }
}
