package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ClusterSnapshot.AssignmentSnapshot;
import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.log.OffsetHints;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One job in the control state machine. The state machine updates this object in place until the
 * job is deleted.
 */
public final class JobState {
  /** What the primary of a partition holds. */
  enum Phase {
    /** It started without a backup, so moving the partition discards little. */
    COLD,
    /** It was the standby, and is not exact yet. */
    RESTORED,
    /** It has reported that it is live and exact. */
    READY
  }

  private final JobSubmitted submission;
  private final long submittedOffset;
  private final MergeTree mergeTree;
  private final Assignment[] assignments;
  private final Assignment[] mergerAssignments;
  private final Phase[] phases;
  private final OffsetHints startOffsets = new OffsetHints();
  private final Map<Integer, TimeRanges> lostPanes = new TreeMap<>();
  private volatile ControlRecord.@Nullable JobUpdated update;
  private final RevisionState revisions = new RevisionState(this);

  private final OversizedWindows oversizedWindows = new OversizedWindows(this);
  private List<TimeRanges> finishedEnds;
  private RecoveryHistory recoveryHistory = new RecoveryHistory(List.of());
  private long placementVersion = 1;
  private long changeVersion;
  private long closedTimeMillis;
  private boolean live;
  private volatile boolean isNameReused;
  private @Nullable Long timeToLiveMillis;

  JobState(JobSubmitted submission, long submittedOffset) {
    this.submission = submission;
    this.submittedOffset = submittedOffset;
    JobLifetime lifetime = submission.plan().lifetime();
    timeToLiveMillis = lifetime == null ? null : lifetime.timeToLiveMillis();
    mergeTree = new MergeTree(getPlan().layout());
    assignments = new Assignment[getPlan().layout().partitionCount()];
    mergerAssignments = new Assignment[mergeTree.listMergers().size()];
    phases = new Phase[assignments.length];
    Arrays.fill(assignments, Assignment.NONE);
    Arrays.fill(mergerAssignments, Assignment.NONE);
    Arrays.fill(phases, Phase.COLD);
    finishedEnds = Collections.nCopies(getPlan().queries().size(), TimeRanges.EMPTY);
  }

  /** Returns whether this node has seen an earlier job of this name deleted. Thread-safe. */
  public boolean isNameReused() {
    return isNameReused;
  }

  void setNameReused(boolean isReused) {
    isNameReused = isReused;
  }

  public UUID getId() {
    return submission.jobId();
  }

  /** Returns the current version, which is the same object until an update. Thread-safe. */
  public JobPlan getPlan() {
    ControlRecord.JobUpdated latest = update;
    return latest == null ? submission.plan() : latest.plan();
  }

  /** Returns version 0, with which the state machines of the job's own topics start. */
  public JobPlan getSubmittedPlan() {
    return submission.plan();
  }

  public String getSubmittedText() {
    return submission.sourceText();
  }

  public String getSourceText() {
    ControlRecord.JobUpdated latest = update;
    return latest == null ? submission.sourceText() : latest.sourceText();
  }

  /** Returns the time until the job is deleted, or null if it has no time to live. */
  public @Nullable Long getTimeToLiveMillis() {
    return timeToLiveMillis;
  }

  public MergeTree getMergeTree() {
    return mergeTree;
  }

  /** Returns a positive number that grows whenever the assignment of a partition changes. */
  public long getPlacementVersion() {
    return placementVersion;
  }

  public Assignment getAssignment(int partition) {
    return assignments[partition];
  }

  public Assignment getMergerAssignment(MergerId merger) {
    return mergerAssignments[mergeTree.getOrdinal(merger)];
  }

  /** Returns whether the current primary has reported {@link ControlRecord.PartitionsReady}. */
  public boolean isPartitionReady(int partition) {
    return phases[partition] == Phase.READY;
  }

  /** Returns the windows that have a durable exact result, are empty, or are not published. */
  public TimeRanges getFinishedEnds(int queryIndex) {
    return finishedEnds.get(queryIndex);
  }

  /** Returns the windows that need no partial now: the finished and the oversized ones. */
  public TimeRanges findSkippedEnds(int queryIndex) {
    return getFinishedEnds(queryIndex).addRanges(oversizedWindows.findEnds(queryIndex));
  }

  public OversizedWindows getOversizedWindows() {
    return oversizedWindows;
  }

  public RevisionState getRevisions() {
    return revisions;
  }

  /** Returns the earliest start of any window that is not final. No result needs earlier input. */
  public long findInputFloorMillis() {
    return findFirstAbsentStart(revisions::findFinalEnds);
  }

  /** Returns the earliest start of any window without an exact result. */
  public long findUnfinishedStartMillis() {
    return findFirstAbsentStart(finishedEnds::get);
  }

  private long findFirstAbsentStart(IntFunction<TimeRanges> endsByQuery) {
    // Even if all queries start later, the next update may add one that starts at the closed time.
    long floorMillis = getPlan().getVersion() == 0 ? Long.MAX_VALUE : closedTimeMillis;
    for (int index = 0; index < finishedEnds.size(); index++) {
      long endMillis = WindowEnds.findFirstAbsentEnd(getWindow(index), endsByQuery.apply(index));
      floorMillis = Math.min(floorMillis, getWindow(index).getFirstPaneStart(endMillis));
    }
    return floorMillis;
  }

  /** Returns the panes of the unfinished windows that end by {@code timeMillis}. */
  public TimeRanges findUnfinishedPanes(long timeMillis) {
    TimeRanges panes = TimeRanges.EMPTY;
    for (int index = 0; index < finishedEnds.size(); index++) {
      TimeRanges ends = WindowEnds.findCoveredEnds(getWindow(index), TimeRanges.of(0, timeMillis));
      panes =
          panes.addRanges(
              WindowEnds.getPanes(getWindow(index), ends.subtractRanges(finishedEnds.get(index))));
    }
    return panes;
  }

  /** Returns, by partition, the panes whose records its primary has found on no replica. */
  public Map<Integer, TimeRanges> getLostPanesByPartition() {
    return Collections.unmodifiableMap(lostPanes);
  }

  /** Returns the panes that are lost in any partition. */
  public TimeRanges findLostPanes() {
    return lostPanes.values().stream().reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
  }

  /** Returns a hint where the records of the panes from {@code timeMillis} on start. */
  public long findStartOffset(int logPartition, long timeMillis) {
    return startOffsets.findOffset(logPartition, timeMillis);
  }

  /** Returns a time up to which every log partition is sealed, or 0 before the first close. */
  public long getClosedTimeMillis() {
    return closedTimeMillis;
  }

  public boolean isLive() {
    return live;
  }

  /** Returns the latest recoveries, oldest first. */
  public List<Recovery> listRecoveries() {
    return recoveryHistory.listRecoveries();
  }

  /** Returns whether {@code worker} is the primary of any partition or merger. */
  boolean hasPrimary(NodeIdentity worker) {
    return hasMerger(worker)
        || Arrays.stream(assignments).anyMatch(assignment -> worker.equals(assignment.primary()));
  }

  /** Returns whether the worker has any role in a partition. */
  boolean namesWorker(String id) {
    return Arrays.stream(assignments).anyMatch(assignment -> assignment.namesWorker(id));
  }

  boolean hasMerger(NodeIdentity worker) {
    return Arrays.stream(mergerAssignments)
        .anyMatch(assignment -> assignment.namesWorker(worker.id()));
  }

  int getPartitionCount() {
    return assignments.length;
  }

  int getLogPartition(int partition) {
    return getPlan().layout().getLogPartition(partition);
  }

  /** Returns the cluster's version after the last record that updated this job on this node. */
  long getChangeVersion() {
    return changeVersion;
  }

  void setChangeVersion(long version) {
    changeVersion = version;
  }

  long getSubmittedOffset() {
    return submittedOffset;
  }

  Phase getPhase(int partition) {
    return phases[partition];
  }

  RecoveryHistory getRecoveryHistory() {
    return recoveryHistory;
  }

  void setPhase(int partition, Phase phase) {
    phases[partition] = phase;
  }

  void setAssignment(int partition, Assignment assignment) {
    assignments[partition] = assignment;
    placementVersion++;
  }

  void setMergerAssignment(MergerId merger, Assignment assignment) {
    mergerAssignments[mergeTree.getOrdinal(merger)] = assignment;
  }

  /** Reduces the time to live, and returns whether it has expired. */
  boolean applyElapsedTime(long elapsedMillis) {
    if (timeToLiveMillis == null) {
      return false;
    }
    timeToLiveMillis -= elapsedMillis;
    return timeToLiveMillis <= 0;
  }

  void applyClose(ControlRecord.JobClosed close) {
    closedTimeMillis = Math.max(closedTimeMillis, close.closedTimeMillis());
    live |= close.live();
    if (close.startOffsets() != null) {
      startOffsets.addHint(new OffsetHints.Hint(close.closedTimeMillis(), close.startOffsets()));
      startOffsets.removeBefore(findInputFloorMillis());
    }
  }

  void setLostPanes(Map<Integer, TimeRanges> panesByPartition) {
    lostPanes.putAll(panesByPartition);
    lostPanes.values().removeIf(panes -> !panes.hasAny());
  }

  void applyUpdate(ControlRecord.JobUpdated next) {
    JobPlan plan = next.plan();
    if (plan.getVersion() > getPlan().getVersion()) {
      update = next;
      plan.listDiscardedQueryIndexes().forEach(revisions::discardQuery);
      addFinishedEnds(
          IntStream.range(0, plan.queries().size()).mapToObj(plan::getInactiveEnds).toList());
    }
  }

  void applyProgress(ControlRecord.JobProgress progress) {
    addFinishedEnds(progress.finishedEnds());
    Optional.ofNullable(progress.oversized()).ifPresent(oversizedWindows::addReport);
    revisions.startRound();
  }

  JobSnapshot createSnapshot() {
    return new JobSnapshot(
        submission,
        update,
        submittedOffset,
        Arrays.stream(assignments).map(AssignmentSnapshot::fromAssignment).toList(),
        Arrays.stream(mergerAssignments).map(AssignmentSnapshot::fromAssignment).toList(),
        List.of(phases),
        finishedEnds,
        listRecoveries(),
        closedTimeMillis,
        live,
        startOffsets.listHints(),
        new TreeMap<>(lostPanes),
        timeToLiveMillis,
        getPlan().source().allowsLateness() ? revisions.createSnapshot() : null,
        oversizedWindows.listReports());
  }

  void restoreSnapshot(JobSnapshot snapshot, Membership membership) {
    Arrays.setAll(assignments, index -> snapshot.partitions().get(index).toAssignment(membership));
    Arrays.setAll(
        mergerAssignments, index -> snapshot.mergers().get(index).toAssignment(membership));
    Arrays.setAll(phases, snapshot.phases()::get);
    placementVersion++;
    Optional.ofNullable(snapshot.update()).ifPresent(this::applyUpdate);
    finishedEnds = snapshot.finishedEnds();
    recoveryHistory = new RecoveryHistory(snapshot.recoveries());
    closedTimeMillis = snapshot.closedTimeMillis();
    live = snapshot.live();
    timeToLiveMillis = snapshot.timeToLiveMillis();
    if (snapshot.revisions() != null) {
      revisions.restoreSnapshot(snapshot.revisions());
    }
    Objects.requireNonNullElse(snapshot.startOffsets(), List.<OffsetHints.Hint>of())
        .forEach(startOffsets::addHint);
    Objects.requireNonNullElse(snapshot.oversized(), List.<OversizedWindows.Report>of())
        .forEach(oversizedWindows::addReport);
    lostPanes.clear();
    setLostPanes(Objects.requireNonNullElse(snapshot.lostPanes(), Map.of()));
  }

  /** A list lacks the queries that were added after it was written. */
  private void addFinishedEnds(List<TimeRanges> addedEnds) {
    List<TimeRanges> union = new ArrayList<>(finishedEnds);
    union.addAll(Collections.nCopies(getPlan().queries().size() - union.size(), TimeRanges.EMPTY));
    for (int index = 0; index < addedEnds.size(); index++) {
      union.set(index, union.get(index).addRanges(addedEnds.get(index)));
    }
    finishedEnds = union;
  }

  private WindowSpec getWindow(int queryIndex) {
    return getPlan().queries().get(queryIndex).window();
  }
}
