package dev.ridethrough.core.control;

import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.log.OffsetHints;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which windows of a job are closed, finished, being revised or blocked, and the input they need.
 */
public final class WindowProgress {
  /** A close that is later than its watermark delay by this much is overdue. */
  private static final long MAX_CLOSE_DELAY_MILLIS = 3_000;

  private final JobState job;
  private final RevisionState revisions;
  private final OversizedWindows oversizedWindows;
  private final CheckpointState checkpoints;
  private final OffsetHints startOffsets = new OffsetHints();
  private final Map<Integer, TimeRanges> lostPanesByPartition = new TreeMap<>();
  private TimeRanges lostPanes = TimeRanges.EMPTY;
  private List<TimeRanges> finishedEnds;
  private long closedTimeMillis;
  private boolean live;

  /** Only accelerates results, so a snapshot omits it. */
  private @Nullable PaneDigest lastPane;

  /** Likewise omitted. */
  private boolean isLastCloseOverdue;

  /** Scans ask for it at every record while a pane is incomplete. Empty after a change. */
  private OptionalLong inputFloorMillis = OptionalLong.empty();

  WindowProgress(JobState job) {
    this.job = job;
    revisions = new RevisionState(job);
    oversizedWindows = new OversizedWindows(job);
    checkpoints = new CheckpointState(job);
    finishedEnds = Collections.nCopies(job.getPlan().queries().size(), TimeRanges.EMPTY);
  }

  /** Returns the windows that need no partial now: the finished and the oversized ones. */
  public TimeRanges findSkippedEnds(int queryIndex) {
    return getFinishedEnds(queryIndex).addRanges(oversizedWindows.findEnds(queryIndex));
  }

  /** Returns a hint where the records of the panes from {@code timeMillis} on start. */
  public long findStartOffset(int logPartition, long timeMillis) {
    // A hint says nothing about the log partitions that an update has added since.
    return logPartition
            < job.getPlan()
                .findInputLayout(startOffsets.findHintTimeMillis(timeMillis) - 1)
                .logPartitionCount()
        ? startOffsets.findOffset(logPartition, timeMillis)
        : 0;
  }

  /** Returns the digest of the last closed pane, if its close had one. */
  public @Nullable PaneDigest findLastPaneDigest() {
    return lastPane;
  }

  /** Returns whether the close of {@code endMillis} is overdue at {@code epochMillis}. */
  public boolean isCloseOverdue(long endMillis, long epochMillis) {
    return epochMillis - endMillis - job.getPlan().source().watermarkDelayMillis()
        > MAX_CLOSE_DELAY_MILLIS;
  }

  /** Returns whether the last close was overdue in log time, as while ingest catches up. */
  public boolean isLastCloseOverdue() {
    return isLastCloseOverdue;
  }

  TimeRanges getFinishedEnds(int queryIndex) {
    return finishedEnds.get(queryIndex);
  }

  RevisionState getRevisions() {
    return revisions;
  }

  CheckpointState getCheckpoints() {
    return checkpoints;
  }

  OversizedWindows getOversizedWindows() {
    return oversizedWindows;
  }

  long getClosedTimeMillis() {
    return closedTimeMillis;
  }

  boolean isLive() {
    return live;
  }

  Map<Integer, TimeRanges> getLostPanesByPartition() {
    return Collections.unmodifiableMap(lostPanesByPartition);
  }

  TimeRanges getLostPanes() {
    return lostPanes;
  }

  List<TimeRanges> listFinishedEnds() {
    return finishedEnds;
  }

  List<OffsetHints.Hint> listStartOffsets() {
    return startOffsets.listHints();
  }

  long findInputFloorMillis() {
    if (inputFloorMillis.isEmpty()) {
      inputFloorMillis =
          OptionalLong.of(
              findFirstAbsentStart(revisions::findFinalEnds, checkpoints::findReleasedMillis));
    }
    return inputFloorMillis.getAsLong();
  }

  long findNonFinalStartMillis() {
    return findFirstAbsentStart(revisions::findFinalEnds, _ -> 0);
  }

  long findUnfinishedStartMillis() {
    return findFirstAbsentStart(finishedEnds::get, _ -> 0);
  }

  TimeRanges findUnfinishedPanes(long timeMillis) {
    TimeRanges panes = TimeRanges.EMPTY;
    for (int index = 0; index < finishedEnds.size(); index++) {
      TimeRanges ends = WindowEnds.findCoveredEnds(getWindow(index), TimeRanges.of(0, timeMillis));
      panes =
          panes.addRanges(
              WindowEnds.getPanes(getWindow(index), ends.subtractRanges(finishedEnds.get(index))));
    }
    return panes;
  }

  void applyClose(ControlRecord.JobClosed close, long logTimeMillis) {
    if (close.closedTimeMillis() > closedTimeMillis) {
      lastPane = close.lastPane();
      isLastCloseOverdue = isCloseOverdue(close.closedTimeMillis(), logTimeMillis);
    }
    closedTimeMillis = Math.max(closedTimeMillis, close.closedTimeMillis());
    live |= close.live();
    inputFloorMillis = OptionalLong.empty();
    if (close.startOffsets() != null) {
      startOffsets.addHint(new OffsetHints.Hint(close.closedTimeMillis(), close.startOffsets()));
      startOffsets.removeBefore(findInputFloorMillis());
    }
  }

  void setLostPanes(Map<Integer, TimeRanges> panesByPartition) {
    lostPanesByPartition.putAll(panesByPartition);
    lostPanesByPartition.values().removeIf(panes -> !panes.hasAny());
    lostPanes = TimeRanges.computeUnion(lostPanesByPartition.values().stream());
  }

  /** Finishes the windows for which {@code plan}, the job's current one, publishes no result. */
  void applyPlan(JobPlan plan) {
    revisions.applyPlan(plan);
    addFinishedEnds(
        IntStream.range(0, plan.queries().size()).mapToObj(plan::getInactiveEnds).toList());
  }

  void applyProgress(ControlRecord.JobProgress progress) {
    addFinishedEnds(progress.finishedEnds());
    Optional.ofNullable(progress.oversized()).ifPresent(oversizedWindows::addReport);
    revisions.startRound();
  }

  void applyLateRecords(ControlRecord.LateRecordsSealed report) {
    revisions.applyReport(report);
    inputFloorMillis = OptionalLong.empty();
  }

  void applyRevisionProgress(ControlRecord.RevisionProgress progress) {
    revisions.applyProgress(progress);
    inputFloorMillis = OptionalLong.empty();
  }

  void applyCheckpoints(ControlRecord.CheckpointsReported reports) {
    reports.written().forEach(checkpoints::addCandidate);
    reports.verified().forEach(checkpoints::verifyCandidate);
    inputFloorMillis = OptionalLong.empty();
  }

  void restoreSnapshot(JobSnapshot snapshot) {
    restoreWindows(snapshot);
    Objects.requireNonNullElse(snapshot.oversized(), List.<OversizedWindows.Report>of())
        .forEach(oversizedWindows::addReport);
    checkpoints.restoreSnapshot(Objects.requireNonNullElse(snapshot.checkpoints(), List.of()));
    lostPanesByPartition.clear();
    setLostPanes(Objects.requireNonNullElse(snapshot.lostPanes(), Map.of()));
  }

  /** Continues from the previous layout, each of whose partitions has {@code childCount} here. */
  void inheritProgress(JobSnapshot previous, int childCount) {
    restoreWindows(previous);
    checkpoints.restoreSnapshot(
        Objects.requireNonNull(previous.checkpoints()).stream()
            .map(operator -> operator.splitChains(childCount))
            .toList());
  }

  private void restoreWindows(JobSnapshot snapshot) {
    finishedEnds = snapshot.finishedEnds();
    closedTimeMillis = snapshot.closedTimeMillis();
    live = snapshot.live();
    if (snapshot.revisions() != null) {
      revisions.restoreSnapshot(snapshot.revisions());
    }
    Objects.requireNonNullElse(snapshot.startOffsets(), List.<OffsetHints.Hint>of())
        .forEach(startOffsets::addHint);
    inputFloorMillis = OptionalLong.empty();
  }

  private long findFirstAbsentStart(
      IntFunction<TimeRanges> endsByQuery, IntToLongFunction minStartByQuery) {
    // Even if all queries start later, the next update may add one that starts at the closed time.
    long floorMillis = job.getPlan().getVersion() == 0 ? Long.MAX_VALUE : closedTimeMillis;
    for (int index = 0; index < finishedEnds.size(); index++) {
      long endMillis = WindowEnds.findFirstAbsentEnd(getWindow(index), endsByQuery.apply(index));
      long startMillis = getWindow(index).getFirstPaneStart(endMillis);
      floorMillis =
          Math.min(floorMillis, Math.max(startMillis, minStartByQuery.applyAsLong(index)));
    }
    return floorMillis;
  }

  /** A list lacks the queries that were added after it was written. */
  private void addFinishedEnds(List<TimeRanges> addedEnds) {
    List<TimeRanges> union = new ArrayList<>(finishedEnds);
    union.addAll(
        Collections.nCopies(job.getPlan().queries().size() - union.size(), TimeRanges.EMPTY));
    for (int index = 0; index < addedEnds.size(); index++) {
      union.set(index, union.get(index).addRanges(addedEnds.get(index)));
    }
    finishedEnds = union;
    inputFloorMillis = OptionalLong.empty();
  }

  private WindowSpec getWindow(int queryIndex) {
    return job.getPlan().queries().get(queryIndex).window();
  }
}
