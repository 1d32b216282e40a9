package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.control.RevisionState;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the revision rounds of one job that a worker runs concurrently. A round needs every
 * partition, so all workers admit rounds in the same order, oldest first.
 */
final class RoundAdmission {
  private static final int MAX_CONCURRENT_ROUND_COUNT = 8;

  /**
   * A blocked round no longer counts after this time, so that later ones run. A round that is only
   * slow still counts, because further rounds would slow it down more.
   */
  private static final long ROUND_TIMEOUT_MILLIS = 5_000;

  private final Map<Long, Long> deadlineMillisByRound = new HashMap<>();
  private long lastAdmittedRound;

  long getLastAdmittedRound() {
    return lastAdmittedRound;
  }

  /** Returns whether it has admitted a further round. */
  boolean admitRounds(JobState job, long nowMillis) {
    RevisionState revisions = job.getRevisions();
    if (lastAdmittedRound == revisions.getRoundCount()) {
      return false;
    }
    deadlineMillisByRound
        .entrySet()
        .removeIf(
            entry -> {
              RevisionRound round = revisions.findRound(entry.getKey());
              return round == null || (nowMillis >= entry.getValue() && isBlocked(job, round));
            });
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

  /**
   * Returns whether a pending window is oversized, or may have on-time or late rows that are lost.
   */
  private static boolean isBlocked(JobState job, RevisionRound round) {
    TimeRanges lostPanes =
        job.findLostPanes().intersectRanges(TimeRanges.of(0, round.position().getEndMillis()));
    for (Map.Entry<Integer, TimeRanges> entry : round.pendingEnds().entrySet()) {
      WindowSpec window = job.getPlan().queries().get(entry.getKey()).window();
      long startMillis = window.getFirstPaneStart(WindowEnds.getFirstEnd(window, entry.getValue()));
      if (lostPanes.containsAny(TimeRanges.of(startMillis, Long.MAX_VALUE))) {
        return true;
      }
    }
    return !job.getOversizedWindows().selectBuildableWindows(round).equals(round);
  }
}
