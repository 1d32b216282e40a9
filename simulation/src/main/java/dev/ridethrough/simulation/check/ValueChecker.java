package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.simulation.check.Oracle.ExpectedRow;
import dev.ridethrough.simulation.workload.Budget;
import dev.ridethrough.simulation.workload.QuerySpec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** P2: compares one version of one window with the oracle. {@code window} names it in messages. */
record ValueChecker(Budget budget, QuerySpec query, String window) {
  void checkResult(WindowResult result, Map<List<@Nullable Object>, List<ExpectedRow>> expected) {
    SequencedSet<List<@Nullable Object>> keys = new LinkedHashSet<>();
    for (Group group : result.groups()) {
      List<@Nullable Object> key = new ArrayList<>();
      group.key().forEach(value -> key.add(toKeyValue(value)));
      checkPromise(
          keys.isEmpty() || Oracle.compareKeys(keys.getLast(), key) <= 0,
          "P2: %s lists %s out of order",
          window,
          group);
      List<ExpectedRow> expectedRows = expected.get(key);
      checkPromise(expectedRows != null && keys.add(key), "P2: %s has an extra %s", window, group);
      checkGroup(group, Objects.requireNonNull(expectedRows));
    }
    checkPromise(
        keys.size() == expected.size(),
        "P2: %s has the groups %s, expected %s",
        window,
        keys,
        expected.keySet());
    checkPromise(
        result.status() == deriveStatus(result.groups()),
        "P2: the status of %s contradicts its groups: %s",
        window,
        result);
  }

  private static ResultStatus deriveStatus(List<Group> groups) {
    if (groups.stream().allMatch(group -> group.status() == ResultStatus.EXACT)) {
      return ResultStatus.EXACT;
    }
    return groups.stream().allMatch(group -> group.status() == ResultStatus.UNAVAILABLE)
        ? ResultStatus.UNAVAILABLE
        : ResultStatus.APPROXIMATE;
  }

  private void checkGroup(Group group, List<ExpectedRow> expected) {
    int limit = query.ranking() == null ? 1 : query.ranking().limit();
    int rowCount =
        group.status() == ResultStatus.UNAVAILABLE ? 0 : Math.min(limit, expected.size());
    checkValues(group.rows().size() == rowCount, "row count", group, expected);
    List<ExpectedRow> unlisted = new ArrayList<>(expected);
    int firstColumn = query.ranking() == null ? 0 : 1;
    for (int rank = 0; rank < rowCount; rank++) {
      WindowResult.Row row = group.rows().get(rank);
      Object member = query.ranking() == null ? null : toKeyValue(row.values().getFirst());
      List<ExpectedRow> matches =
          unlisted.stream().filter(each -> Objects.equals(each.member(), member)).toList();
      checkValues(!matches.isEmpty(), "member", group, expected);
      ExpectedRow match = matches.getFirst();
      unlisted.remove(match);
      if (group.status() == ResultStatus.EXACT) {
        checkValues(match == expected.get(rank) && row.bounds().isEmpty(), "rank", group, expected);
      }
      for (int index = 0; index < match.values().size(); index++) {
        int column = firstColumn + index;
        checkValues(
            containsValue(row, column, match.values().get(index)), "value", group, expected);
        checkValues(meetsBudget(row, column), "bound wider than the budget", group, expected);
      }
      BigDecimal valueAtRank = expected.get(rank).values().getFirst();
      checkValues(containsValue(row, firstColumn, valueAtRank), "value at rank", group, expected);
    }
    if (rowCount > 0 && !unlisted.isEmpty()) {
      BigDecimal bestValue = unlisted.getFirst().values().getFirst();
      checkValues(excludesValue(group.rows().getLast(), bestValue), "unlisted", group, expected);
    }
  }

  private static boolean containsValue(
      WindowResult.Row row, int column, @Nullable BigDecimal value) {
    Bounds bounds = findBounds(row, column);
    return bounds == null || value == null
        ? bounds == null && value == null
        : bounds.lower().compareTo(value) <= 0 && value.compareTo(bounds.upper()) <= 0;
  }

  /** Returns whether an unlisted member with {@code value} cannot rank before the last row. */
  private boolean excludesValue(WindowResult.Row lastRow, @Nullable BigDecimal value) {
    Bounds bounds = findBounds(lastRow, 1);
    if (value == null || bounds == null) {
      return value == null;
    }
    return Objects.requireNonNull(query.ranking()).descending()
        ? value.compareTo(bounds.upper()) <= 0
        : value.compareTo(bounds.lower()) >= 0;
  }

  private boolean meetsBudget(WindowResult.Row row, int column) {
    Bounds bounds = findBounds(row, column);
    if (bounds == null || !(row.values().get(column) instanceof BigDecimal value)) {
      return bounds == null;
    }
    BigDecimal magnitude = bounds.lower().max(bounds.upper().negate()).max(BigDecimal.ZERO);
    BigDecimal maxError = budget.absolute().max(budget.relative().multiply(magnitude));
    BigDecimal error = value.subtract(bounds.lower()).max(bounds.upper().subtract(value));
    return containsValue(row, column, value) && error.compareTo(maxError) <= 0;
  }

  /** Returns the bounds, which for a value without bounds are that value, or null for NULL. */
  private static @Nullable Bounds findBounds(WindowResult.Row row, int column) {
    Bounds bounds = row.bounds().isEmpty() ? null : row.bounds().get(column);
    return bounds == null && row.values().get(column) instanceof BigDecimal value
        ? new Bounds(value, value)
        : bounds;
  }

  private static @Nullable Object toKeyValue(@Nullable Object value) {
    return value instanceof BigDecimal number ? (Object) number.longValueExact() : value;
  }

  private void checkValues(boolean condition, String subject, Group group, List<ExpectedRow> rows) {
    checkPromise(condition, "P2: %s has a wrong %s: %s, expected %s", window, subject, group, rows);
  }
}
