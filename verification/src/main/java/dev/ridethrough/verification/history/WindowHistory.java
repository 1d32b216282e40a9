package dev.ridethrough.verification.history;

import dev.ridethrough.verification.history.ResultVersion.Group;
import dev.ridethrough.verification.history.ResultVersion.Status;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.oracle.ExpectedResult;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every version of one window that any client has received. Not thread-safe. */
final class WindowHistory {
  /** {@code tick} is the value of the history's logical clock when the version was recorded. */
  private record Observation(ResultVersion result, long tick, long receivedAtMillis) {}

  private final ErrorBudget budget;
  private final Violations violations;
  private final NavigableMap<Long, Observation> observations = new TreeMap<>();
  private @Nullable ExpectedResult expected;

  WindowHistory(ErrorBudget budget, Violations violations) {
    this.budget = budget;
    this.violations = violations;
  }

  /** Returns whether this is the first receipt of the version. */
  boolean addVersion(ResultVersion result, long tick, long receivedAtMillis) {
    Observation first = observations.get(result.version());
    if (first != null) {
      if (!first.result().equals(result)) {
        violations.addViolation(
            Promise.VERSION_HAS_ONE_CONTENT, result + " differs from its first receipt");
      }
      long earliestMillis = Math.min(first.receivedAtMillis(), receivedAtMillis);
      observations.put(
          result.version(), new Observation(first.result(), first.tick(), earliestMillis));
      return false;
    }
    for (Observation other : observations.values()) {
      if (other.result().version() < result.version()) {
        checkSuccession(other.result(), result);
      } else {
        checkSuccession(result, other.result());
      }
    }
    observations.put(result.version(), new Observation(result, tick, receivedAtMillis));
    if (expected != null) {
      checkVersion(result, expected);
    }
    return true;
  }

  void setExpectedResult(ExpectedResult newExpected) {
    expected = newExpected;
    for (Observation observation : observations.values()) {
      checkVersion(observation.result(), newExpected);
    }
  }

  /** Returns the newest version that some client had received before {@code tick}. */
  Optional<ResultVersion> findVersionBefore(long tick) {
    return observations.sequencedValues().reversed().stream()
        .filter(observation -> observation.tick() < tick)
        .map(Observation::result)
        .findFirst();
  }

  boolean hasExpectedResult() {
    return expected != null;
  }

  boolean isUncertain() {
    return expected != null && !expected.certain();
  }

  int countVersions() {
    return observations.size();
  }

  /** Returns empty unless the window is known to have records. */
  Optional<WindowTiming> computeTiming(Query query, long endMillis) {
    ExpectedResult truth = expected;
    if (truth == null || truth.selectRange(false).lower().isEmpty()) {
      return Optional.empty();
    }
    // Statuses only improve, so the oldest version withholds the most groups.
    List<Long> unavailableKeys =
        observations.isEmpty()
            ? List.of()
            : listUnavailableKeys(
                observations.firstEntry().getValue().result(),
                truth.selectRange(false).lower().keySet());
    return Optional.of(
        new WindowTiming(
            query,
            endMillis,
            findFirstReceipt(_ -> true),
            findFirstReceipt(ResultVersion::isUsable),
            findFirstReceipt(result -> result.status() == Status.EXACT),
            findFirstReceipt(ResultVersion::isFinal),
            observations.isEmpty() ? 0 : observations.lastEntry().getValue().result().revision(),
            findFirstReceipt(result -> result.status() == Status.APPROXIMATE).isPresent(),
            unavailableKeys.size(),
            unavailableKeys.stream().filter(truth.nearZeroGroups()::contains).count()));
  }

  private static List<Long> listUnavailableKeys(ResultVersion result, Set<Long> keys) {
    return keys.stream().filter(key -> getGroupStatus(result, key) == Status.UNAVAILABLE).toList();
  }

  private static Status getGroupStatus(ResultVersion result, long key) {
    Group group = result.groups().get(key);
    return group == null ? Status.UNAVAILABLE : group.status();
  }

  private OptionalLong findFirstReceipt(Predicate<ResultVersion> condition) {
    return observations.values().stream()
        .filter(observation -> condition.test(observation.result()))
        .mapToLong(Observation::receivedAtMillis)
        .min();
  }

  private void checkVersion(ResultVersion result, ExpectedResult truth) {
    new ValueChecker(result, truth.selectRange(result.isFinal()), budget, violations).checkValues();
    if (truth.beforeFinal() == null
        && result.status() == Status.EXACT
        && (result.revision() > 0 || !result.isFinal())) {
      violations.addViolation(
          Promise.REVISION_ONLY_ADVANCES, result + " is of a job without lateness");
    }
  }

  private void checkSuccession(ResultVersion older, ResultVersion newer) {
    if (older.revision() != newer.revision()) {
      if (older.revision() > newer.revision() || older.isFinal()) {
        violations.addViolation(Promise.REVISION_ONLY_ADVANCES, newer + " follows " + older);
      }
      return;
    }
    boolean onlyFinalizes =
        !older.isFinal() && newer.isFinal() && older.groups().equals(newer.groups());
    boolean regressed =
        newer.status().compareTo(older.status()) < 0
            || (older.status() == Status.EXACT && !onlyFinalizes);
    for (Map.Entry<Long, Group> group : older.groups().entrySet()) {
      regressed |= getGroupStatus(newer, group.getKey()).compareTo(group.getValue().status()) < 0;
    }
    if (regressed) {
      violations.addViolation(Promise.STATUS_ONLY_IMPROVES, newer + " follows " + older);
    } else if (newer.status() == Status.EXACT) {
      new ValueChecker(older, ValueChecker.convertToExpected(newer), budget, violations)
          .checkValues();
    }
  }
}
