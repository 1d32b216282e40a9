package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.control.ClusterSnapshot.PreviousLayout;
import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One job in the control state machine: its plan, its {@link JobPlacement} and its {@link
 * WindowProgress}, whose common queries it forwards. The state machine updates all three in place
 * until the job is deleted.
 *
 * <p>Each {@link PartitionLayout} of the job has an object of this class with its own placement,
 * progress and checkpoints, and workers run it like a job. After an update of the layout there are
 * two, which publish the same results until all partitions of the newer are ready. The object that
 * {@link ClusterState} lists outlives them, and forwards to the newest. See {@code
 * journal/multiplying-partitions.md}.
 */
public final class JobState {

  private final JobSubmitted submission;
  private final long submittedOffset;

  /** The object that {@link ClusterState} lists, which may be this one. */
  private final JobState job;

  /** Null in {@link #job}. */
  private @Nullable LayoutState own;

  /** Oldest first; empty except in {@link #job}. */
  private volatile List<JobState> layouts = List.of();

  private volatile JobPlan plan;
  private volatile ControlRecord.@Nullable JobUpdated update;
  private long changeVersion;
  private volatile boolean isNameReused;
  private @Nullable Long timeToLiveMillis;

  /** What differs between the layouts of a job. */
  private static final class LayoutState {
    final UUID id;
    final JobPlacement placement;
    final WindowProgress progress;
    RecoveryHistory recoveryHistory = new RecoveryHistory(List.of());

    LayoutState(JobState layout) {
      UUID jobId = layout.getId();
      id =
          new UUID(
              jobId.getMostSignificantBits(),
              jobId.getLeastSignificantBits() + layout.plan.layout().version());
      placement = new JobPlacement(layout.plan.layout());
      progress = new WindowProgress(layout);
    }
  }

  JobState(JobSubmitted submission, long submittedOffset) {
    this.submission = submission;
    this.submittedOffset = submittedOffset;
    job = this;
    plan = submission.plan();
    JobLifetime lifetime = plan.lifetime();
    timeToLiveMillis = lifetime == null ? null : lifetime.timeToLiveMillis();
    layouts = List.of(new JobState(this, plan.layout()));
  }

  private JobState(JobState job, PartitionLayout layout) {
    this.job = job;
    submission = job.submission;
    submittedOffset = job.submittedOffset;
    plan = job.selectPlan(layout);
    own = new LayoutState(this);
  }

  /** Returns the running layouts, oldest first. */
  public List<JobState> listLayouts() {
    return job.layouts;
  }

  /** Identifies the layout in messages and control records. The submitted one has the job's ID. */
  public UUID getLayoutId() {
    return getLayoutState().id;
  }

  /** Returns whether an earlier layout runs too, until the partitions of this one are ready. */
  public boolean isReplacingLayout() {
    return job.layouts.size() > 1 && job.layouts.getLast().own == getLayoutState();
  }

  /** Returns whether this node has seen an earlier job of this name deleted. Thread-safe. */
  public boolean isNameReused() {
    return job.isNameReused;
  }

  void setNameReused(boolean isReused) {
    isNameReused = isReused;
  }

  public UUID getId() {
    return submission.jobId();
  }

  /** Returns the current version, which is the same object until an update. Thread-safe. */
  public JobPlan getPlan() {
    return plan;
  }

  /** Returns version 0, with which the state machines of the job's own topics start. */
  public JobPlan getSubmittedPlan() {
    return submission.plan();
  }

  public String getSubmittedText() {
    return submission.sourceText();
  }

  public String getSourceText() {
    ControlRecord.JobUpdated latest = job.update;
    return latest == null ? submission.sourceText() : latest.sourceText();
  }

  /** Returns the time until the job is deleted, or null if it has no time to live. */
  public @Nullable Long getTimeToLiveMillis() {
    return job.timeToLiveMillis;
  }

  public JobPlacement getPlacement() {
    return getLayoutState().placement;
  }

  public WindowProgress getProgress() {
    return getLayoutState().progress;
  }

  public MergeTree getMergeTree() {
    return getPlacement().getMergeTree();
  }

  public Assignment getAssignment(int partition) {
    return getPlacement().getAssignment(partition);
  }

  public Assignment getMergerAssignment(MergerId merger) {
    return getPlacement().getMergerAssignment(merger);
  }

  /** Returns whether the current primary has reported {@link ControlRecord.PartitionsReady}. */
  public boolean isPartitionReady(int partition) {
    return getPlacement().getPhase(partition) == JobPlacement.Phase.READY;
  }

  /** Returns the windows that have a durable exact result, are empty, or are not published. */
  public TimeRanges getFinishedEnds(int queryIndex) {
    return getProgress().getFinishedEnds(queryIndex);
  }

  public OversizedWindows getOversizedWindows() {
    return getProgress().getOversizedWindows();
  }

  public RevisionState getRevisions() {
    return getProgress().getRevisions();
  }

  public CheckpointState getCheckpoints() {
    return getProgress().getCheckpoints();
  }

  /** Returns the earliest start of any window that is not final. */
  public long findNonFinalStartMillis() {
    return getProgress().findNonFinalStartMillis();
  }

  /** Returns the time before which no result needs input. Checkpoints move it into windows. */
  public long findInputFloorMillis() {
    long floorMillis = getProgress().findInputFloorMillis();
    return layouts.size() > 1
        ? Math.min(floorMillis, layouts.getFirst().findInputFloorMillis())
        : floorMillis;
  }

  /** Returns the earliest start of any window without an exact result. */
  public long findUnfinishedStartMillis() {
    return getProgress().findUnfinishedStartMillis();
  }

  /** Returns the panes of the unfinished windows that end by {@code timeMillis}. */
  public TimeRanges findUnfinishedPanes(long timeMillis) {
    return getProgress().findUnfinishedPanes(timeMillis);
  }

  /** Returns, by partition, the panes whose records its primary has found on no replica. */
  public Map<Integer, TimeRanges> getLostPanesByPartition() {
    return getProgress().getLostPanesByPartition();
  }

  /** Returns the panes that are lost in any partition. */
  public TimeRanges findLostPanes() {
    return getProgress().getLostPanes();
  }

  /** Returns a time up to which every log partition is sealed, or 0 before the first close. */
  public long getClosedTimeMillis() {
    return getProgress().getClosedTimeMillis();
  }

  public boolean isLive() {
    return getProgress().isLive();
  }

  /** Returns the latest recoveries, oldest first. */
  public List<Recovery> listRecoveries() {
    return getRecoveryHistory().listRecoveries();
  }

  /** Includes the recovery that the previous layout had in progress when it was replaced. */
  public List<Recovery> listRecoveriesOfAllLayouts() {
    return listLayouts().stream()
        .flatMap(layout -> layout.listRecoveries().stream())
        .distinct()
        .toList();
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
    return getLayoutState().recoveryHistory;
  }

  /** Reduces the time to live, and returns whether it has expired. */
  boolean applyElapsedTime(long elapsedMillis) {
    if (timeToLiveMillis == null) {
      return false;
    }
    timeToLiveMillis -= elapsedMillis;
    return timeToLiveMillis <= 0;
  }

  /** Returns the layout that {@code next} adds, whose partitions have no worker yet, or null. */
  @Nullable JobState applyUpdate(ControlRecord.JobUpdated next) {
    if (next.plan().getVersion() <= plan.getVersion()) {
      return null;
    }
    update = next;
    plan = next.plan();
    layouts.forEach(JobState::applyPlan);
    JobState previous = layouts.getLast();
    if (previous.plan.layout().equals(plan.layout())) {
      return null;
    }
    JobState added = new JobState(this, plan.layout());
    added.applyPlan();
    added
        .getProgress()
        .inheritProgress(
            previous.createLayoutSnapshot(null),
            plan.layout().partitionCount() / previous.getPartitionCount());
    added.getLayoutState().recoveryHistory =
        new RecoveryHistory(
            previous.listRecoveries().stream().filter(each -> each.endMillis() != null).toList());
    layouts = List.of(previous, added);
    return added;
  }

  /**
   * Ends the previous layout if all partitions of the newest are ready, and returns whether it did.
   */
  boolean retirePreviousLayout() {
    if (layouts.size() == 1
        || !IntStream.range(0, getPartitionCount()).allMatch(this::isPartitionReady)) {
      return false;
    }
    layouts = List.of(layouts.getLast());
    return true;
  }

  JobSnapshot createSnapshot() {
    JobState first = layouts.getFirst();
    return createLayoutSnapshot(
        layouts.size() == 1
            ? null
            : new PreviousLayout(first.plan.layout(), first.createLayoutSnapshot(null)));
  }

  /** A layout that still runs keeps its identity. */
  void restoreSnapshot(JobSnapshot snapshot, Membership membership) {
    if (snapshot.update() instanceof ControlRecord.JobUpdated latest
        && latest.plan().getVersion() > plan.getVersion()) {
      update = latest;
      plan = latest.plan();
    }
    timeToLiveMillis = snapshot.timeToLiveMillis();
    JobState newest = restoreLayout(plan.layout(), snapshot, membership);
    layouts =
        snapshot.previous() instanceof PreviousLayout previous
            ? List.of(restoreLayout(previous.layout(), previous.state(), membership), newest)
            : List.of(newest);
  }

  private JobState restoreLayout(
      PartitionLayout layout, JobSnapshot snapshot, Membership membership) {
    JobState restored =
        layouts.stream()
            .filter(each -> each.plan.layout().equals(layout))
            .findFirst()
            .orElseGet(() -> new JobState(this, layout));
    restored.getPlacement().restoreSnapshot(snapshot, membership);
    if (update != null) {
      restored.applyPlan();
    }
    restored.getProgress().restoreSnapshot(snapshot);
    restored.getLayoutState().recoveryHistory = new RecoveryHistory(snapshot.recoveries());
    return restored;
  }

  private JobSnapshot createLayoutSnapshot(@Nullable PreviousLayout previous) {
    return new JobSnapshot(
        submission,
        job.update,
        submittedOffset,
        getPlacement().createPartitionSnapshots(),
        getPlacement().createMergerSnapshots(),
        getPlacement().listPhases(),
        getProgress().listFinishedEnds(),
        listRecoveries(),
        getClosedTimeMillis(),
        isLive(),
        getProgress().listStartOffsets(),
        new TreeMap<>(getLostPanesByPartition()),
        job.timeToLiveMillis,
        getPlan().source().allowsLateness() ? getRevisions().createSnapshot() : null,
        getOversizedWindows().listReports(),
        getCheckpoints().listOperators(),
        previous);
  }

  /** Makes a layout continue with the job's current plan. */
  private void applyPlan() {
    if (plan.getVersion() != job.plan.getVersion()) {
      plan = job.selectPlan(plan.layout());
    }
    getProgress().applyPlan(plan);
  }

  private JobPlan selectPlan(PartitionLayout layout) {
    return plan.layout().equals(layout) ? plan : plan.selectLayout(layout);
  }

  private LayoutState getLayoutState() {
    return own == null ? layouts.getLast().getLayoutState() : own;
  }
}
