package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.control.RevisionState;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Limits the revision rounds of one job that a worker runs concurrently. A round needs every
 * partition, so all workers derive the rounds to admit from the control topic alone, oldest first.
 */
final class RoundAdmission {
  private static final int MAX_CONCURRENT_ROUND_COUNT = 8;

  /**
   * Limits the rounds in which every window needs a lost pane. They do not count as concurrent, so
   * that later rounds run. Some must run, because workers retry only the lost panes that they need.
   */
  private static final int MAX_BLOCKED_ROUND_COUNT = 8;

  private final SortedSet<Long> admittedRounds = new TreeSet<>();

  /** Returns the admitted rounds without their oversized windows, oldest first. */
  List<RevisionRound> listAdmittedRounds(JobState job) {
    return admittedRounds.stream()
        .map(job.getRevisions()::findRound)
        .filter(Objects::nonNull)
        .map(job.getOversizedWindows()::selectBuildableWindows)
        .toList();
  }

  /**
   * Returns whether it has admitted a further round. A round that becomes blocked stays admitted,
   * since the report of its lost panes would otherwise be withdrawn.
   */
  boolean admitRounds(JobState job) {
    RevisionState revisions = job.getRevisions();
    admittedRounds.removeIf(number -> revisions.findRound(number) == null);
    TimeRanges lostPanes = job.findLostPanes();
    boolean hasAdmitted = false;
    int concurrentCount = 0;
    int blockedCount = 0;
    for (RevisionRound round : revisions.listRounds()) {
      RevisionRound buildable = job.getOversizedWindows().selectBuildableWindows(round);
      if (!buildable.hasPendingWindow()) {
        admittedRounds.remove(round.number());
      } else if (revisions.selectUnblockedWindows(buildable, lostPanes).hasPendingWindow()) {
        hasAdmitted |= admittedRounds.add(round.number());
        if (++concurrentCount == MAX_CONCURRENT_ROUND_COUNT) {
          break;
        }
      } else if (++blockedCount <= MAX_BLOCKED_ROUND_COUNT) {
        hasAdmitted |= admittedRounds.add(round.number());
      }
    }
    return hasAdmitted;
  }
}
