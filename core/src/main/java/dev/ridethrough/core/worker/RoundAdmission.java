package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.control.RevisionState;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the revision rounds of one job that a worker runs concurrently. A round needs every
 * partition, so all workers admit rounds in the same order, oldest first.
 */
final class RoundAdmission {
  private static final int MAX_CONCURRENT_ROUND_COUNT = 8;

  /** A round that takes longer no longer counts, so one that cannot finish blocks no later one. */
  private static final long ROUND_TIMEOUT_MILLIS = 5_000;

  private final Map<Long, Long> deadlineMillisByRound = new HashMap<>();
  private long lastAdmittedRound;

  long getLastAdmittedRound() {
    return lastAdmittedRound;
  }

  /** Returns whether it has admitted a further round. */
  boolean admitRounds(RevisionState revisions, long nowMillis) {
    if (lastAdmittedRound == revisions.getRoundCount()) {
      return false;
    }
    deadlineMillisByRound
        .entrySet()
        .removeIf(
            entry -> nowMillis >= entry.getValue() || revisions.findRound(entry.getKey()) == null);
    long previousRound = lastAdmittedRound;
    for (RevisionRound round : revisions.listRoundsAfter(previousRound)) {
      if (deadlineMillisByRound.size() == MAX_CONCURRENT_ROUND_COUNT) {
        break;
      }
      lastAdmittedRound = round.number();
      deadlineMillisByRound.put(lastAdmittedRound, nowMillis + ROUND_TIMEOUT_MILLIS);
    }
    return lastAdmittedRound != previousRound;
  }
}
