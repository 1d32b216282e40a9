package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.control.ControlRecord.Barrier;
import dev.ridethrough.core.control.ControlRecord.JobAbandoned;
import dev.ridethrough.core.control.ControlRecord.JobClosed;
import dev.ridethrough.core.control.ControlRecord.JobDeleted;
import dev.ridethrough.core.control.ControlRecord.JobProgress;
import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.control.ControlRecord.NodeDraining;
import dev.ridethrough.core.control.ControlRecord.NodeJoined;
import dev.ridethrough.core.control.ControlRecord.NodeLeft;
import dev.ridethrough.core.control.ControlRecord.NodeSuspected;
import dev.ridethrough.core.control.ControlRecord.PartitionsReady;
import dev.ridethrough.core.control.ControlRecord.SnapshotChunk;
import dev.ridethrough.core.control.ControlRecord.SuspicionRefuted;
import dev.ridethrough.core.control.ControlRecord.Tick;
import dev.ridethrough.core.control.NodeState.Status;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Membership, jobs and placement, as a deterministic function of the control topic. Every node that
 * has applied the same prefix has the same state, so the cluster needs no coordinator.
 */
public final class ClusterState {
  private static final int MAX_RETIRED_JOB_COUNT = 4_096;
  private static final int MAX_OUTAGE_COUNT = 64;

  /** A longer gap between append times is an outage or a clock step, which must delete no job. */
  private static final long MAX_ELAPSED_MILLIS_PER_RECORD = 5_000;

  private final JobTable jobs = new JobTable(() -> getVersion() + 1);
  private final SequencedSet<UUID> retiredJobIds = new LinkedHashSet<>();

  /** The names of the latest jobs that this node has seen deleted. No snapshot has them. */
  private final SequencedSet<String> deletedJobNames = new LinkedHashSet<>();

  private final JobOwnership ownership = new JobOwnership();
  private final JobSizeReservations sizeReservations = new JobSizeReservations();
  private final RebalanceSchedule schedule = new RebalanceSchedule();
  private Membership membership = new Membership(List.of());
  private DepartureExpiry departureExpiry = DepartureExpiry.INITIAL;

  /** The latest periods without a worker or without control records. No snapshot has them. */
  private TimeRanges outages = TimeRanges.EMPTY;

  private volatile TokenTable tokens = TokenTable.EMPTY;
  private long version;
  private long membershipVersion;

  /** The version of the last change that may concern every job. */
  private long allJobsVersion;

  private long lastTickOffset;
  private long falseSuspicionCount;

  /** Returns the state that a snapshot in the control topic holds. */
  public static ClusterState decodeSnapshot(byte[] bytes) {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(ClusterSnapshot.decodeSnapshot(bytes));
    return state;
  }

  /** Unlike the other methods, it may be called on any thread. */
  public TokenTable getTokens() {
    return tokens;
  }

  /** Returns a number that grows with every change. */
  public long getVersion() {
    return version;
  }

  /** Returns the members and the recently departed nodes, ordered by ID. */
  public List<NodeState> listNodes() {
    return membership.listNodes();
  }

  public List<NodeIdentity> listMembers(NodeIdentity.Role role) {
    return listNodes().stream()
        .filter(NodeState::hasMembership)
        .map(NodeState::identity)
        .filter(node -> node.role() == role)
        .toList();
  }

  /**
   * Returns the jobs whose Kafka source and sink {@code gateway} should run. Rendezvous hashing
   * moves a job only when its owner leaves or a gateway joins.
   */
  public List<JobState> listOwnedJobs(NodeIdentity gateway) {
    return ownership.listOwnedJobs(
        gateway, listMembers(NodeIdentity.Role.GATEWAY), jobs.listJobs());
  }

  /**
   * Returns a random watcher of {@code target} other than {@code sender}, or null if none exists.
   * With any member as a relay, a slow target would get a TLS handshake from each of them.
   */
  public @Nullable NodeIdentity drawRelay(
      RandomGenerator random, NodeIdentity sender, NodeIdentity target) {
    List<NodeIdentity> others = new ArrayList<>(membership.getRing().listWatchers(target));
    others.remove(sender);
    // The broken link may be that between the two racks.
    Predicate<NodeIdentity> isInSenderRack = node -> node.rack().equals(sender.rack());
    if (!isInSenderRack.test(target) && !others.stream().allMatch(isInSenderRack)) {
      others.removeIf(isInSenderRack);
    }
    return others.isEmpty() ? null : others.get(random.nextInt(others.size()));
  }

  /** Returns the last {@link ControlRecord.NodeLoad} of {@code worker}, or 0. */
  public int getPartitionLoadPpm(NodeIdentity worker) {
    NodeState member = membership.findMember(worker);
    return member == null ? 0 : Objects.requireNonNullElse(member.partitionLoadPpm(), 0);
  }

  /** Returns the last {@link ControlRecord.NodeStalled} of {@code worker}, or 0. */
  public int getStallPpm(NodeIdentity worker) {
    return membership.findMember(worker) instanceof NodeState member ? member.readStallPpm() : 0;
  }

  /** Returns whether {@code worker} stalls for far longer than the median worker. */
  public boolean isSlow(NodeIdentity worker) {
    return getStallPpm(worker) >= membership.getStallThresholds().minSlowPpm();
  }

  public int getWorkerCount() {
    return membership.getWorkerCount();
  }

  public boolean isMember(NodeIdentity node) {
    return membership.findMember(node) != null;
  }

  /** Returns the jobs in the order of their submission. */
  public List<JobState> listJobs() {
    return jobs.listJobs();
  }

  /** Omits the jobs for which all changes after {@code sinceVersion} concerned other jobs only. */
  public List<JobState> listChangedJobs(long sinceVersion) {
    return allJobsVersion > sinceVersion
        ? jobs.listJobs()
        : jobs.listJobs().stream().filter(job -> job.getChangeVersion() > sinceVersion).toList();
  }

  /** Returns the {@link JobState#listLayouts} of all jobs. */
  public List<JobState> listLayouts() {
    return jobs.listLayouts();
  }

  public @Nullable JobState findLayout(UUID layoutId) {
    return jobs.findLayout(layoutId);
  }

  /** Omits hidden jobs. */
  public List<JobState> listUserJobs() {
    return listJobs().stream().filter(job -> !job.getPlan().isHidden()).toList();
  }

  /** Returns whether the job was recently deleted, or its submission refused or abandoned. */
  public boolean isRetired(UUID jobId) {
    return retiredJobIds.contains(jobId);
  }

  /** Returns the IDs for which {@link #isRetired} is true, oldest first. */
  public List<UUID> listRetiredJobIds() {
    return List.copyOf(retiredJobIds);
  }

  /**
   * Counts the IDs for which {@link #isRetired} is true, and whose upper half is {@code prefix}.
   */
  public long countRetiredIds(long prefix) {
    return retiredJobIds.stream().filter(jobId -> jobId.getMostSignificantBits() == prefix).count();
  }

  public @Nullable JobState findJob(String name) {
    return jobs.listJobs().stream()
        .filter(job -> job.getPlan().name().equals(name))
        .findFirst()
        .orElse(null);
  }

  public @Nullable JobState findJob(UUID jobId) {
    return jobs.findJob(jobId);
  }

  public JobSizeReservations getSizeReservations() {
    return sizeReservations;
  }

  /** Returns how often an evicted process joined again, having been slow, paused or cut off. */
  public long getFalseSuspicionCount() {
    return falseSuspicionCount;
  }

  /** Applies the record at {@code offset}, whose append time is {@code timeMillis}. */
  public void applyRecord(ControlRecord record, long offset, long timeMillis) {
    expireJobs(timeMillis);
    updateOutages(timeMillis);
    sizeReservations.removeExpired(timeMillis);
    schedule.advanceClock(timeMillis);
    Placement placement =
        new Placement(membership, jobs.listLayouts(), schedule, offset, timeMillis);
    boolean changed = true;
    switch (record) {
      case JobSubmitted submission -> {
        addJob(submission, offset, placement);
        sizeReservations.releaseVersion(submission.jobId(), submission.plan().getVersion());
      }
      case ControlRecord.JobUpdated update -> {
        jobs.applyUpdate(update, placement);
        sizeReservations.releaseVersion(update.jobId(), update.plan().getVersion());
      }
      case ControlRecord.JobSizeReserved reservation -> {
        sizeReservations.applyReservation(reservation, offset, timeMillis);
        changed = false;
      }
      case JobDeleted deletion -> retireJob(deletion.jobId());
      case JobAbandoned(UUID jobId) -> {
        if (findJob(jobId) == null) {
          retireJob(jobId);
        }
      }
      case JobClosed close ->
          jobs.updateJob(close.jobId(), job -> job.getProgress().applyClose(close, timeMillis));
      case ControlRecord.PanesLost loss ->
          jobs.updateLayout(
              loss.jobId(), job -> job.getProgress().setLostPanes(loss.panesByPartition()));
      case JobProgress progress -> jobs.applyProgress(progress);
      case ControlRecord.LateRecordsSealed report ->
          jobs.updateJob(report.jobId(), job -> job.getProgress().applyLateRecords(report));
      case ControlRecord.RevisionProgress progress ->
          jobs.updateJob(
              progress.jobId(), job -> job.getProgress().applyRevisionProgress(progress));
      case ControlRecord.CheckpointsReported reports ->
          jobs.updateLayout(reports.jobId(), job -> job.getProgress().applyCheckpoints(reports));
      case PartitionsReady ready -> jobs.markReady(ready, placement);
      case NodeJoined join -> addMember(join, offset, timeMillis, placement);
      case NodeDraining drain -> drainMember(drain.node());
      case ControlRecord.NodeLoad load -> {
        if (membership.applyLoad(load)) {
          schedule.requestRebalance();
        }
      }
      case ControlRecord.NodeStalled report -> {
        if (membership.applyStall(report)) {
          schedule.requestRebalance();
        }
      }
      case NodeLeft leave -> placement.removeMember(leave.node(), Status.LEFT);
      case NodeSuspected report -> applyReport(report, placement);
      case SuspicionRefuted refutation -> membership.applyRefutation(refutation, offset);
      case ControlRecord.TokenCreated creation -> tokens = getTokens().applyCreation(creation);
      case ControlRecord.TokenConfirmed confirmation ->
          tokens = getTokens().applyConfirmation(confirmation);
      case ControlRecord.TokenRevoked revocation ->
          tokens = getTokens().applyRevocation(revocation);
      case Tick tick -> changed = applyTick(tick, offset, placement);
      case Barrier _, SnapshotChunk _ -> changed = false;
    }
    if (changed) {
      version++;
      allJobsVersion = isSingleJobRecord(record) ? allJobsVersion : version;
    }
    if (record instanceof ControlRecord.NodeRecord) {
      membershipVersion = version;
    }
  }

  /** Returns the {@link #getVersion} of the last record that concerned a node. */
  long getMembershipVersion() {
    return membershipVersion;
  }

  Membership getMembership() {
    return membership;
  }

  /**
   * Returns the append time from the start of {@code recovery} to the latest record, without the
   * {@link #outages}. Nodes may differ: an outage that this node does not know adds to the age.
   */
  public long computeRecoveryAgeMillis(Recovery recovery) {
    return TimeRanges.of(recovery.startMillis(), schedule.getAppendTimeMillis())
        .subtractRanges(outages)
        .sumLengths();
  }

  /** Returns the append time from the node's last join or departure to the latest record. */
  long getMembershipAgeMillis(NodeState node) {
    return schedule.getAppendTimeMillis() - node.sinceMillis();
  }

  long getLastTickOffset() {
    return lastTickOffset;
  }

  public boolean isRebalancePending() {
    return schedule.isPending();
  }

  ClusterSnapshot createSnapshot() {
    return new ClusterSnapshot(
        version,
        lastTickOffset,
        falseSuspicionCount,
        listNodes(),
        jobs.listJobs().stream().map(JobState::createSnapshot).toList(),
        List.copyOf(retiredJobIds),
        schedule.createSnapshot(),
        departureExpiry,
        tokens.equals(TokenTable.EMPTY) ? null : tokens);
  }

  /** Returns whether this node has seen a job named {@code name} deleted. Nodes may differ. */
  public boolean hasDeletedJob(String name) {
    return deletedJobNames.contains(name);
  }

  /** Replaces the state. The {@link JobState} of a job that still exists keeps its identity. */
  void restoreSnapshot(ClusterSnapshot snapshot) {
    version = snapshot.version();
    allJobsVersion = version;
    membershipVersion = version;
    lastTickOffset = snapshot.lastTickOffset();
    falseSuspicionCount = snapshot.falseSuspicionCount();
    tokens = Objects.requireNonNullElse(snapshot.tokens(), TokenTable.EMPTY);
    membership = new Membership(snapshot.nodes());
    schedule.restoreSnapshot(snapshot.schedule());
    if (membership.getWorkerCount() == 0) {
      listNodes().stream()
          .filter(node -> node.identity().role() == NodeIdentity.Role.WORKER)
          .mapToLong(NodeState::sinceMillis)
          .max()
          .ifPresent(startMillis -> addOutage(startMillis, schedule.getAppendTimeMillis()));
    }
    departureExpiry =
        Objects.requireNonNullElse(snapshot.departureExpiry(), DepartureExpiry.INITIAL);
    for (JobState job : jobs.listJobs()) {
      if (snapshot.jobs().stream()
          .noneMatch(each -> each.submission().jobId().equals(job.getId()))) {
        retireJob(job.getId());
      }
    }
    retiredJobIds.clear();
    retiredJobIds.addAll(snapshot.retiredJobIds());
    jobs.setJobs(snapshot.jobs().stream().map(this::restoreJob).toList());
  }

  private JobState restoreJob(JobSnapshot snapshot) {
    JobState job =
        Objects.requireNonNullElseGet(
            findJob(snapshot.submission().jobId()),
            () -> createJob(snapshot.submission(), snapshot.submittedOffset()));
    job.restoreSnapshot(snapshot, membership);
    return job;
  }

  private JobState createJob(JobSubmitted submission, long offset) {
    JobState job = new JobState(submission, offset);
    job.setNameReused(hasDeletedJob(submission.plan().name()));
    return job;
  }

  private void addJob(JobSubmitted submission, long offset, Placement placement) {
    UUID jobId = submission.jobId();
    if (findJob(jobId) != null || retiredJobIds.contains(jobId)) {
      return;
    }
    if (findJob(submission.plan().name()) != null
        || (Boolean.TRUE.equals(submission.checksIdPrefix())
            && countRetiredIds(jobId.getMostSignificantBits()) > 0)) {
      retireJob(jobId);
      return;
    }
    JobState job = createJob(submission, offset);
    job.listLayouts().forEach(placement::rebalanceJob);
    jobs.addJob(job);
  }

  private void updateOutages(long timeMillis) {
    long elapsedMillis = timeMillis - schedule.getAppendTimeMillis();
    if (elapsedMillis < 0) {
      // After a backward clock step, the later append times occur again.
      outages = outages.intersectRanges(TimeRanges.of(0, timeMillis));
    } else if (membership.getWorkerCount() == 0 || elapsedMillis > MAX_ELAPSED_MILLIS_PER_RECORD) {
      addOutage(schedule.getAppendTimeMillis(), timeMillis);
    }
  }

  private void addOutage(long startMillis, long endMillis) {
    outages = outages.addRanges(TimeRanges.of(startMillis, endMillis));
    if (outages.ranges().size() > MAX_OUTAGE_COUNT) {
      outages = outages.subtractRanges(outages.selectFirstRanges(1));
    }
  }

  private void expireJobs(long timeMillis) {
    long elapsedMillis =
        Math.clamp(timeMillis - schedule.getAppendTimeMillis(), 0, MAX_ELAPSED_MILLIS_PER_RECORD);
    for (JobState job : jobs.listJobs()) {
      if (job.applyElapsedTime(elapsedMillis)) {
        retireJob(job.getId());
        version++;
      }
    }
  }

  private void retireJob(UUID jobId) {
    JobState job = jobs.removeJob(jobId);
    if (job != null) {
      deletedJobNames.addLast(job.getPlan().name());
      if (deletedJobNames.size() > MAX_RETIRED_JOB_COUNT) {
        deletedJobNames.removeFirst();
      }
    }
    retiredJobIds.add(jobId);
    if (retiredJobIds.size() > MAX_RETIRED_JOB_COUNT) {
      retiredJobIds.removeFirst();
    }
  }

  /** Each of these records must be applied through {@link JobTable#updateJob}. */
  private static boolean isSingleJobRecord(ControlRecord record) {
    return record instanceof JobClosed
        || record instanceof JobProgress
        || record instanceof ControlRecord.LateRecordsSealed
        || record instanceof ControlRecord.RevisionProgress
        || record instanceof ControlRecord.PanesLost
        || record instanceof ControlRecord.CheckpointsReported
        || record instanceof PartitionsReady;
  }

  private void addMember(NodeJoined join, long offset, long timeMillis, Placement placement) {
    NodeState previous = membership.findNode(join.node().id());
    if (previous != null) {
      if (previous.sinceOffset() >= join.observedOffset() || isMember(join.node())) {
        return;
      }
      if (previous.identity().equals(join.node())) {
        falseSuspicionCount++;
      }
      placement.removeMember(previous.identity(), Status.FAILED);
    }
    membership.changeMembership(join.node(), Status.ACTIVE, offset, timeMillis);
    if (join.node().role() == NodeIdentity.Role.WORKER) {
      schedule.recordMembershipChange(membership.getWorkerCount());
    }
  }

  private void drainMember(NodeIdentity node) {
    NodeState member = membership.findMember(node);
    if (member != null) {
      membership.markDraining(member);
      schedule.requestRebalance();
    }
  }

  private void applyReport(NodeSuspected report, Placement placement) {
    NodeIdentity evictedNode = membership.applyReport(report);
    if (evictedNode != null) {
      placement.removeMember(evictedNode, Status.FAILED);
    }
  }

  /** Returns whether the tick rebalanced. Of concurrent ticks only the first one counts. */
  private boolean applyTick(Tick tick, long offset, Placement placement) {
    if (tick.observedOffset() <= lastTickOffset) {
      return false;
    }
    lastTickOffset = offset;
    departureExpiry = departureExpiry.applyTick(offset);
    schedule.recordWorkerCount(membership.getWorkerCount());
    boolean due = schedule.pollRebalance();
    if (due) {
      jobs.listLayouts().forEach(placement::rebalanceJob);
    }
    return due;
  }
}
