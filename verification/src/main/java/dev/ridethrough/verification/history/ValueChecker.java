package dev.ridethrough.verification.history;

import dev.ridethrough.verification.history.ResultVersion.Group;
import dev.ridethrough.verification.history.ResultVersion.Row;
import dev.ridethrough.verification.history.ResultVersion.Status;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.oracle.ExpectedResult;
import dev.ridethrough.verification.oracle.ExpectedRow;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares one version with the expected result. It reports each promise at most once. */
final class ValueChecker {
  private final ResultVersion result;
  private final ExpectedResult expected;
  private final ErrorBudget budget;
  private final Violations violations;
  private final Set<Promise> reportedPromises = EnumSet.noneOf(Promise.class);

  ValueChecker(
      ResultVersion result, ExpectedResult expected, ErrorBudget budget, Violations violations) {
    this.result = result;
    this.expected = expected;
    this.budget = budget;
    this.violations = violations;
  }

  /** Treats an exact version as the truth, for windows whose input is not fully known. */
  static ExpectedResult convertToExpected(ResultVersion exact) {
    Map<Long, List<ExpectedRow>> rows =
        exact.groups().entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    entry ->
                        entry.getValue().rows().stream()
                            .map(row -> new ExpectedRow(row.meterId(), row.value()))
                            .toList()));
    return new ExpectedResult(rows, rows, false, Set.of());
  }

  void checkValues() {
    if (result.status() == Status.UNAVAILABLE) {
      return;
    }
    for (long key : expected.lower().keySet()) {
      if (!result.groups().containsKey(key)) {
        reportViolation(Promise.GROUPS_ARE_COMPLETE, key, "is missing");
      }
    }
    result.groups().forEach(this::checkGroup);
  }

  private void checkGroup(long key, Group group) {
    List<ExpectedRow> lower = expected.lower().getOrDefault(key, List.of());
    List<ExpectedRow> upper = expected.upper().get(key);
    if (upper == null) {
      reportViolation(Promise.GROUPS_ARE_COMPLETE, key, "has no record");
      return;
    }
    if (group.status() == Status.UNAVAILABLE) {
      return;
    }
    int rowLimit = result.query().kind().getRowLimit();
    int rowCount = group.rows().size();
    if (rowCount < Math.min(rowLimit, lower.size())
        || rowCount > Math.min(rowLimit, upper.size())) {
      reportViolation(Promise.GROUPS_ARE_COMPLETE, key, "has the wrong rowCount=" + rowCount);
      return;
    }
    for (int rank = 0; rank < rowCount; rank++) {
      checkRow(key, group, rank, lower, upper);
    }
    checkUnlistedMeters(key, group.rows(), lower);
  }

  private void checkRow(
      long key, Group group, int rank, List<ExpectedRow> lower, List<ExpectedRow> upper) {
    Row row = group.rows().get(rank);
    boolean exact = group.status() == Status.EXACT;
    Optional<ExpectedRow> ownLower = findMeter(lower, row);
    Optional<ExpectedRow> rankLower =
        rank < lower.size() ? Optional.of(lower.get(rank)) : Optional.empty();
    boolean wrongMeter =
        expected.certain()
            && (exact ? upper.get(rank).meterId() != row.meterId() : ownLower.isEmpty());
    if (wrongMeter
        || !overlapsRange(row, rankLower, Optional.of(upper.get(rank)))
        || !overlapsRange(row, ownLower, findMeter(upper, row))) {
      reportViolation(
          exact ? Promise.EXACT_VALUE_IS_TRUE : Promise.BOUND_HOLDS_TRUE_VALUE,
          key,
          "rank=%d served=%s, expected at this rank %s to %s, for this meter %s"
              .formatted(rank, row, rankLower, upper.get(rank), ownLower));
    }
    if (!budget.permitsBounds(row.value(), row.lower(), row.upper())) {
      reportViolation(Promise.BOUND_MEETS_BUDGET, key, "served=" + row + " exceeds " + budget);
    }
  }

  private void checkUnlistedMeters(long key, List<Row> rows, List<ExpectedRow> lower) {
    for (ExpectedRow candidate : lower) {
      if (candidate.value() > rows.getLast().upper()
          && rows.stream().noneMatch(row -> row.meterId() == candidate.meterId())) {
        reportViolation(
            Promise.RANKING_COVERS_UNLISTED_KEYS,
            key,
            "omits " + candidate + " above " + rows.getLast());
      }
    }
  }

  private static Optional<ExpectedRow> findMeter(List<ExpectedRow> candidates, Row row) {
    return candidates.stream()
        .filter(candidate -> candidate.meterId() == row.meterId())
        .findFirst();
  }

  private static boolean overlapsRange(
      Row row, Optional<ExpectedRow> lower, Optional<ExpectedRow> upper) {
    return lower.map(bound -> bound.value() <= row.upper()).orElse(true)
        && upper.map(bound -> bound.value() >= row.lower()).orElse(true);
  }

  private void reportViolation(Promise promise, long key, String evidence) {
    if (reportedPromises.add(promise)) {
      violations.addViolation(promise, result + " group=" + key + " " + evidence);
    }
  }
}
