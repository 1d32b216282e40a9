package dev.ridethrough.core.control;

import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one job that its current root has too little heap to build. They stay unfinished,
 * so their input is kept, but workers skip them until the root's assignment changes.
 */
public final class OversizedWindows {
  /**
   * Windows of one query.
   *
   * @param rootEpoch the epoch of the reporting root's assignment
   * @param round the revision round, or 0 for the results at the windows' close
   * @param reason names one of the windows, and the heap that it needs
   */
  public record Report(
      long rootEpoch, int queryIndex, long round, TimeRanges ends, String reason) {}

  private final JobState job;
  private final List<Report> reports = new ArrayList<>();

  OversizedWindows(JobState job) {
    this.job = job;
  }

  /** Returns why some result or revision waits for a larger heap, or null. */
  public @Nullable String findReason() {
    return listReports().stream().map(Report::reason).findFirst().orElse(null);
  }

  /** Returns the epoch of the root for which workers skip windows, if they skip any. */
  public OptionalLong findRootEpoch() {
    return listReports().stream().mapToLong(Report::rootEpoch).findFirst();
  }

  /** Returns whether the root has changed since {@link #findRootEpoch} returned an epoch. */
  public boolean hasRootChanged(OptionalLong rootEpoch) {
    return rootEpoch.isPresent() && rootEpoch.getAsLong() != getRootEpoch();
  }

  /** Returns {@code round} without its oversized windows. */
  public RevisionRound selectBuildableWindows(RevisionRound round) {
    RevisionRound selected = round;
    for (Report report : reports) {
      if (report.round == round.number()) {
        SortedMap<Integer, TimeRanges> ends = new TreeMap<>(selected.pendingEnds());
        ends.computeIfPresent(
            report.queryIndex, (_, all) -> all.subtractRanges(findPendingEnds(report)));
        selected = new RevisionRound(round.number(), round.position(), ends);
      }
    }
    return selected;
  }

  /** Returns the windows whose result at their close cannot be built. */
  TimeRanges findEnds(int queryIndex) {
    for (Report report : reports) {
      if (report.queryIndex == queryIndex && report.round == 0) {
        return findPendingEnds(report);
      }
    }
    return TimeRanges.EMPTY;
  }

  void addReport(Report added) {
    reports.removeIf(report -> !findPendingEnds(report).hasAny());
    if (!findPendingEnds(added).hasAny()) {
      return;
    }
    for (int index = 0; index < reports.size(); index++) {
      Report report = reports.get(index);
      if (report.queryIndex == added.queryIndex && report.round == added.round) {
        TimeRanges ends = report.ends.addRanges(added.ends);
        reports.set(
            index, new Report(added.rootEpoch, added.queryIndex, added.round, ends, added.reason));
        return;
      }
    }
    reports.add(added);
  }

  /**
   * Omits the reports of earlier roots, and those whose windows have been finished or discarded.
   */
  List<Report> listReports() {
    return reports.stream().filter(report -> findPendingEnds(report).hasAny()).toList();
  }

  private long getRootEpoch() {
    return job.getMergerAssignment(job.getMergeTree().getRoot()).epoch();
  }

  private TimeRanges findPendingEnds(Report report) {
    if (report.rootEpoch != getRootEpoch()) {
      return TimeRanges.EMPTY;
    }
    if (report.round == 0) {
      return report.ends.subtractRanges(job.getFinishedEnds(report.queryIndex));
    }
    RevisionRound round = job.getRevisions().findRound(report.round);
    return round == null
        ? TimeRanges.EMPTY
        : report.ends.intersectRanges(round.getPendingEnds(report.queryIndex));
  }
}
