package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One job in the control state machine: its plan, its {@link JobPlacement} and its {@link
 * WindowProgress}, whose common queries it forwards. The state machine updates all three in place
 * until the job is deleted.
 */
public final class JobState {

  private final JobSubmitted submission;
  private final long submittedOffset;
  private final JobPlacement placement;
  private final WindowProgress progress;
  private volatile ControlRecord.@Nullable JobUpdated update;

  private RecoveryHistory recoveryHistory = new RecoveryHistory(List.of());
  private long changeVersion;
  private volatile boolean isNameReused;
  private @Nullable Long timeToLiveMillis;

  JobState(JobSubmitted submission, long submittedOffset) {
    this.submission = submission;
    this.submittedOffset = submittedOffset;
    JobLifetime lifetime = submission.plan().lifetime();
    timeToLiveMillis = lifetime == null ? null : lifetime.timeToLiveMillis();
    placement = new JobPlacement(getPlan().layout());
    progress = new WindowProgress(this);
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

  public JobPlacement getPlacement() {
    return placement;
  }

  public WindowProgress getProgress() {
    return progress;
  }

  public MergeTree getMergeTree() {
    return placement.getMergeTree();
  }

  public Assignment getAssignment(int partition) {
    return placement.getAssignment(partition);
  }

  public Assignment getMergerAssignment(MergerId merger) {
    return placement.getMergerAssignment(merger);
  }

  /** Returns whether the current primary has reported {@link ControlRecord.PartitionsReady}. */
  public boolean isPartitionReady(int partition) {
    return placement.getPhase(partition) == JobPlacement.Phase.READY;
  }

  /** Returns the windows that have a durable exact result, are empty, or are not published. */
  public TimeRanges getFinishedEnds(int queryIndex) {
    return progress.getFinishedEnds(queryIndex);
  }

  public OversizedWindows getOversizedWindows() {
    return progress.getOversizedWindows();
  }

  public RevisionState getRevisions() {
    return progress.getRevisions();
  }

  public CheckpointState getCheckpoints() {
    return progress.getCheckpoints();
  }

  /** Returns the earliest start of any window that is not final. */
  public long findNonFinalStartMillis() {
    return progress.findNonFinalStartMillis();
  }

  /** Returns the time before which no result needs input. Checkpoints move it into windows. */
  public long findInputFloorMillis() {
    return progress.findInputFloorMillis();
  }

  /** Returns the earliest start of any window without an exact result. */
  public long findUnfinishedStartMillis() {
    return progress.findUnfinishedStartMillis();
  }

  /** Returns the panes of the unfinished windows that end by {@code timeMillis}. */
  public TimeRanges findUnfinishedPanes(long timeMillis) {
    return progress.findUnfinishedPanes(timeMillis);
  }

  /** Returns, by partition, the panes whose records its primary has found on no replica. */
  public Map<Integer, TimeRanges> getLostPanesByPartition() {
    return progress.getLostPanesByPartition();
  }

  /** Returns the panes that are lost in any partition. */
  public TimeRanges findLostPanes() {
    return progress.getLostPanes();
  }

  /** Returns a time up to which every log partition is sealed, or 0 before the first close. */
  public long getClosedTimeMillis() {
    return progress.getClosedTimeMillis();
  }

  public boolean isLive() {
    return progress.isLive();
  }

  /** Returns the latest recoveries, oldest first. */
  public List<Recovery> listRecoveries() {
    return recoveryHistory.listRecoveries();
  }

  int getPartitionCount() {
    return getPlan().layout().partitionCount();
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

  RecoveryHistory getRecoveryHistory() {
    return recoveryHistory;
  }

  /** Reduces the time to live, and returns whether it has expired. */
  boolean applyElapsedTime(long elapsedMillis) {
    if (timeToLiveMillis == null) {
      return false;
    }
    timeToLiveMillis -= elapsedMillis;
    return timeToLiveMillis <= 0;
  }

  void applyUpdate(ControlRecord.JobUpdated next) {
    if (next.plan().getVersion() > getPlan().getVersion()) {
      update = next;
      progress.applyPlan(next.plan());
    }
  }

  JobSnapshot createSnapshot() {
    return new JobSnapshot(
        submission,
        update,
        submittedOffset,
        placement.createPartitionSnapshots(),
        placement.createMergerSnapshots(),
        placement.listPhases(),
        progress.listFinishedEnds(),
        listRecoveries(),
        getClosedTimeMillis(),
        isLive(),
        progress.listStartOffsets(),
        new TreeMap<>(getLostPanesByPartition()),
        timeToLiveMillis,
        getPlan().source().allowsLateness() ? getRevisions().createSnapshot() : null,
        getOversizedWindows().listReports(),
        getCheckpoints().listOperators());
  }

  void restoreSnapshot(JobSnapshot snapshot, Membership membership) {
    placement.restoreSnapshot(snapshot, membership);
    Optional.ofNullable(snapshot.update()).ifPresent(this::applyUpdate);
    progress.restoreSnapshot(snapshot);
    recoveryHistory = new RecoveryHistory(snapshot.recoveries());
    timeToLiveMillis = snapshot.timeToLiveMillis();
  }
}
