package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** How the results after a restore differ from the exact ones. */
record ResultComparison(long unavailableGroupCount, long violationCount) {
  /** Both maps are by query name. */
  static ResultComparison compareResults(
      Map<String, WindowResult> results, Map<String, WindowResult> exactResults) {
    long unavailableCount = 0;
    long violationCount = 0;
    for (Map.Entry<String, WindowResult> entry : exactResults.entrySet()) {
      List<WindowResult.Group> groups =
          Objects.requireNonNull(results.get(entry.getKey())).groups();
      List<WindowResult.Group> exactGroups = entry.getValue().groups();
      for (int index = 0; index < exactGroups.size(); index++) {
        if (groups.isEmpty() || groups.get(index).status() == ResultStatus.UNAVAILABLE) {
          unavailableCount++;
        } else if (!containsGroup(groups.get(index), exactGroups.get(index))) {
          violationCount++;
        }
      }
    }
    return new ResultComparison(unavailableCount, violationCount);
  }

  /** Returns whether the last column's bounds contain the exact value at each position. */
  private static boolean containsGroup(WindowResult.Group group, WindowResult.Group exactGroup) {
    return group.key().equals(exactGroup.key())
        && group.rows().size() == exactGroup.rows().size()
        && IntStream.range(0, group.rows().size())
            .allMatch(
                index -> {
                  BigDecimal value =
                      (BigDecimal)
                          Objects.requireNonNull(exactGroup.rows().get(index).values().getLast());
                  WindowResult.Bounds bounds =
                      Objects.requireNonNull(group.rows().get(index).bounds().getLast());
                  return bounds.lower().compareTo(value) <= 0
                      && value.compareTo(bounds.upper()) <= 0;
                });
  }
}
