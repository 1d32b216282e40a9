package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one worker's backups of one job, the most endangered state first, within the cap. */
public final class BackupScheduler {
  /** The shortest time between two plannings. They are rarer while nothing can become due. */
  static final long PLANNING_INTERVAL_MILLIS = 200;

  /** How soon a task that the cap has refused is tried again. */
  private static final long CAP_RETRY_MILLIS = 50;

  /** Backups wait for a close for at most the pane's length divided by this. */
  private static final int CLOSE_WAIT_DIVISOR = 10;

  private static final long MAX_CLOSE_WAIT_MILLIS = 1_000;

  /** Covers a takeover's catch-up, or its first result, which need the same thread. */
  private static final long TAKEOVER_DEFERRAL_MILLIS = 500;

  /** A takeover this shortly before a close defers backups until after it. */
  private static final long CLOSE_LEAD_MILLIS = 1_500;

  /** After this silence of a primary or standby, the reserve gets backups. */
  private static final long SILENCE_MILLIS = 700;

  /** A planned move completes after this long, even if its next standby's copy is incomplete. */
  private static final long MAX_MOVE_WAIT_MILLIS = 20_000;

  /** A standby reports its utilization if a primary assumes one that differs by more. */
  private static final double UTILIZATION_TOLERANCE = 0.1;

  private final NodeEnvironment environment;
  private final MergeService mergeService;
  private final RecoveryEstimator estimator;
  private final WorkerSpeed speed;
  private final IntSupplier sessionNumbers;
  private final BackupThresholds thresholds;
  private final BackupCap cap;
  private final boolean capped;
  private final Map<Integer, PartitionBackups> partitions = new TreeMap<>();
  private final Map<Integer, OmittedKeyStatistics> gainsByOperator = new TreeMap<>();
  private final Deque<BackupTask> tasks = new ArrayDeque<>();
  private final Map<Integer, Long> moveDeadlinesMillis = new HashMap<>();
  private Set<NodeIdentity> silentPeers = Set.of();
  private long minIntervalMillis = PLANNING_INTERVAL_MILLIS;
  private InputTotals input = new InputTotals(0, 0, 0, 0);
  private long nextPlanningMillis = Long.MIN_VALUE;
  private long plannedAtMillis = Long.MIN_VALUE;
  private long closedTimeMillis;
  private long placementVersion;
  private long deferralEndMillis = Long.MIN_VALUE;
  private @Nullable BackupTask preparedTask;
  private List<OperatorPlan> runningOperators = List.of();
  private long sentBytes;

  public BackupScheduler(
      NodeEnvironment environment,
      JobState job,
      MergeService mergeService,
      WorkerSpeed speed,
      IntSupplier sessionNumbers,
      BackupThresholds thresholds) {
    this.thresholds = thresholds;
    this.sessionNumbers = sessionNumbers;
    JobPlan plan = job.getPlan();
    this.environment = environment;
    this.mergeService = mergeService;
    estimator = new RecoveryEstimator(environment, speed);
    this.speed = speed;

    cap =
        new BackupCap(
            environment.clock(),
            plan.recovery().maxReplayRowsPerSecond() != null,
            job.getClosedTimeMillis() > 0);
    capped = BackupPolicy.fromPlan(plan).usesController();
  }

  public void addPartition(JobState job, PartitionState state) {
    requestPlanning();
    partitions.put(
        state.getPartition(),
        new PartitionBackups(
            environment,
            job.getPlan(),
            runningOperators,
            state,
            mergeService,
            index ->
                gainsByOperator.computeIfAbsent(
                    index, _ -> new OmittedKeyStatistics(thresholds.forcesOmission())),
            estimateConditions(job, state.getPartition()),
            sessionNumbers,
            thresholds.maxUnheldKeyCount()));
  }

  /** Sends no backup for a moment, as this worker has just taken over a live partition. */
  public void deferBackups(JobState job) {
    long leadMillis =
        job.getPlan().createPaneLayout().getPaneEnd(job.getClosedTimeMillis())
            + job.getPlan().source().watermarkDelayMillis()
            - environment.clock().getEpochMillis();
    deferralEndMillis =
        environment.clock().getMonotonicMillis()
            + TAKEOVER_DEFERRAL_MILLIS
            + (leadMillis < CLOSE_LEAD_MILLIS ? Math.max(0, leadMillis) : 0);
  }

  /** Multiplies the shortest time between two plannings. */
  public void setIntervalFactor(int factor) {
    minIntervalMillis = factor * PLANNING_INTERVAL_MILLIS;
  }

  /** Notes that early partials have just been computed or sent. */
  public void recordEarlyCloseStep() {
    estimator.recordEarlyCloseStep();
  }

  /** Probes the standbys of this worker's partitions, and the primaries that it hedges for. */
  public void probePeers(JobState job, PeerMonitor peers) {
    Set<NodeIdentity> silent = new HashSet<>();
    for (int partition : partitions.keySet()) {
      Assignment assignment = job.getAssignment(partition);
      NodeIdentity peer =
          environment.identity().equals(assignment.primary())
              ? assignment.standby()
              : assignment.primary();
      if (peer != null
          && assignment.reserve() != null
          && peers.isSilent(peer, PeerMonitor.ProbeRate.SLOW)
          && peers.getSilenceMillis(peer) >= SILENCE_MILLIS * peers.getIntervalFactor()) {
        silent.add(peer);
      }
    }
    if (!silent.equals(silentPeers)) {
      silentPeers = silent;
      requestPlanning();
    }
  }

  /**
   * Returns whether a successor that is ready otherwise may take over, because its next standby has
   * a complete copy. The first call starts a timeout.
   */
  public boolean allowsMove(JobState job, int partition) {
    NodeIdentity nextStandby = job.getAssignment(partition).nextStandby();
    long nowMillis = environment.clock().getMonotonicMillis();
    return nextStandby == null
        || !capped
        || !job.isLive()
        || (Objects.requireNonNull(partitions.get(partition)).getStreams().findStream(nextStandby)
                instanceof BackupStream stream
            && stream.isComplete())
        || nowMillis
            >= moveDeadlinesMillis.computeIfAbsent(
                partition, _ -> nowMillis + MAX_MOVE_WAIT_MILLIS);
  }

  /** Returns how many of the running partitions have a complete copy on a responsive worker. */
  public int countProtectedPartitions() {
    return (int)
        partitions.values().stream()
            .filter(partition -> partition.getStreams().isProtected())
            .count();
  }

  public void removePartition(int partition) {
    partitions.remove(partition);
    moveDeadlinesMillis.remove(partition);
    tasks.clear();
  }

  /** Follows an update, or the last window of a removed query. The partitions have the plan. */
  public void applyPlan(JobState job, List<OperatorPlan> operators) {
    runningOperators = operators;
    requestPlanning();
    tasks.clear();
    partitions.forEach(
        (index, partition) ->
            partition.applyPlan(job.getPlan(), operators, estimateConditions(job, index)));
  }

  public void handleJobChange(JobState job, FinishedWindows finished) {
    estimator.handleJobChange(job, finished.findFirstUnfinishedEndMillis());
    if (closedTimeMillis != job.getClosedTimeMillis()
        || placementVersion != job.getPlacement().getVersion()) {
      closedTimeMillis = job.getClosedTimeMillis();
      placementVersion = job.getPlacement().getVersion();
      requestPlanning();
    }
  }

  /** Handles a standby's message, or what concerns this worker's own backups in a primary's. */
  public void handleMessage(JobState job, String senderAddress, BackupMessage message) {
    PartitionBackups partition = partitions.get(message.partition());
    if (message.fromStandby() && message.entries().isEmpty() && partition != null) {
      partition.getStreams().handleResetRequest(message.session());
      requestPlanning();
    }
    NodeIdentity standby = job.getAssignment(message.partition()).standby();
    for (BackupEntry entry : message.entries()) {
      switch (entry) {
        case BackupEntry.InputBaseline baseline ->
            exchangeBaselines(senderAddress, message, baseline);
        case BackupEntry.Position position -> correctUtilization(senderAddress, message, position);
        case BackupEntry.StandbyLoad load
            when standby != null && standby.address().equals(senderAddress) ->
            estimator.setUtilization(standby, load.utilization());
        default -> {}
      }
    }
  }

  public List<OperatorStatus> describeOperators(int partition) {
    return Objects.requireNonNull(partitions.get(partition)).describeOperators();
  }

  /** Returns the bytes sent since the previous call. */
  public long takeSentBytes() {
    long byteCount = sentBytes + mergeService.takeHintBytes();
    sentBytes = 0;
    return byteCount;
  }

  public boolean hasWork() {
    return !tasks.isEmpty() || environment.clock().getMonotonicMillis() >= nextPlanningMillis;
  }

  /** Returns the monotonic time before which only an event can give this scheduler work. */
  public long findDeadlineMillis() {
    return tasks.isEmpty()
        ? nextPlanningMillis
        : Math.min(
            nextPlanningMillis,
            Math.max(
                deferralEndMillis, environment.clock().getMonotonicMillis() + CAP_RETRY_MILLIS));
  }

  /** Aggregates the rows that the next {@link #doWork} will encode, and returns the work count. */
  public int prepareBackup() {
    preparedTask =
        !tasks.isEmpty()
                && environment.clock().getMonotonicMillis() >= deferralEndMillis
                && (!capped || cap.admitsTask(tasks.getFirst()))
            ? tasks.removeFirst()
            : null;
    if (preparedTask == null) {
      return 0;
    }
    preparedTask.preparation().run();
    return 1;
  }

  /** Sends the backup that {@link #prepareBackup} has just chosen, or else plans the next ones. */
  public int doWork(JobState job, Supplier<InputTotals> inputTotals) {
    Clock clock = environment.clock();
    if (preparedTask != null) {
      long startNanos = clock.getNanos();
      int byteCount = preparedTask.sender().getAsInt();
      cap.recordCost(
          cap.exemptsBytes(preparedTask) ? 0 : byteCount,
          clock.getNanos() - startNanos,
          preparedTask.isDue());
      cap.recordOptionalBytes(preparedTask.isOptional() ? byteCount : 0);
      sentBytes += byteCount;
      while (byteCount == 0 && preparedTask.equals(tasks.peekFirst())) {
        // The number of messages of keys was an estimate.
        tasks.removeFirst();
      }
      preparedTask = null;
      if (clock.getMonotonicMillis() < nextPlanningMillis) {
        return 1;
      }
    }
    if (clock.getMonotonicMillis() >= nextPlanningMillis) {
      plannedAtMillis = clock.getMonotonicMillis();
      long startNanos = clock.getNanos();
      input = inputTotals.get();
      planTasks(job);
      long quietMillis =
          tasks.stream().noneMatch(BackupTask::isDue)
              ? partitions.values().stream()
                  .mapToLong(PartitionBackups::getQuietMillis)
                  .min()
                  .orElse(0)
              : 0;
      nextPlanningMillis = plannedAtMillis + Math.max(minIntervalMillis, quietMillis);
      cap.recordCost(0, clock.getNanos() - startNanos, true);
      return tasks.isEmpty() ? 0 : 1;
    }
    return 0;
  }

  private void requestPlanning() {
    nextPlanningMillis = Math.min(nextPlanningMillis, plannedAtMillis + minIntervalMillis);
  }

  private void planTasks(JobState job) {
    double partitionCount = job.getPlan().layout().partitionCount();
    cap.recordInput(input.currentByteCount(), input.currentPartitionCount() / partitionCount);
    cap.updateCap(
        partitions.values().stream().mapToLong(PartitionBackups::countKeys).sum(),
        partitions.size() / partitionCount,
        speed.getBusyFraction());
    tasks.clear();
    partitions.entrySet().stream()
        .flatMap(
            entry ->
                entry
                    .getValue()
                    .planTasks(
                        job,
                        estimateConditions(job, entry.getKey()),
                        silentPeers::contains,
                        cap.isSurge())
                    .stream())
        .sorted(BackupTask.MOST_URGENT_FIRST)
        .forEachOrdered(tasks::add);
    long maxWaitMillis =
        Math.min(MAX_CLOSE_WAIT_MILLIS, job.getPlan().paneMillis() / CLOSE_WAIT_DIVISOR);
    // A seal is noticed only here, so a shorter wait would last a whole planning interval.
    if (capped
        && job.isLive()
        && maxWaitMillis >= PLANNING_INTERVAL_MILLIS
        && partitions.values().stream()
            .anyMatch(partition -> partition.awaitsResults(job, maxWaitMillis))) {
      tasks.clear();
    }
    partitions.forEach(
        (index, partition) ->
            sentBytes +=
                partition.sendPositions(
                    cap.getBaseline(),
                    estimator.getUtilization(job.getAssignment(index).standby())));
  }

  /** A successor is nobody's standby yet, so it learns the usual input from its own. */
  private void exchangeBaselines(
      String senderAddress, BackupMessage message, BackupEntry.InputBaseline other) {
    cap.adoptBaseline(other);
    if (!message.fromStandby() && other.sampleCount() == 0 && cap.getBaseline().sampleCount() > 1) {
      sendReply(senderAddress, message, cap.getBaseline());
    }
  }

  private void sendReply(String address, BackupMessage request, BackupEntry entry) {
    BackupMessage.createReply(request, List.of(entry)).sendTo(environment.transport(), address);
  }

  private void correctUtilization(
      String primaryAddress, BackupMessage message, BackupEntry.Position position) {
    double utilization = speed.getLiveUtilization();
    if (Math.abs(utilization - position.assumedUtilization()) > UTILIZATION_TOLERANCE) {
      sendReply(primaryAddress, message, new BackupEntry.StandbyLoad(utilization));
    }
  }

  private RecoveryConditions estimateConditions(JobState job, int partition) {
    return estimator.estimateConditions(job, partition, partitions.size(), input);
  }
}
