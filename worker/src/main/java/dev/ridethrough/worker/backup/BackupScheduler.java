package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one worker's backups of one job, the most endangered state first, within the cap. */
public final class BackupScheduler {
  static final long PLANNING_INTERVAL_MILLIS = 200;

  /** Backups wait for a close for at most the pane's length divided by this. */
  private static final int CLOSE_WAIT_DIVISOR = 10;

  private static final long MAX_CLOSE_WAIT_MILLIS = 1_000;

  /** Covers the first result after a takeover, which needs the same thread. */
  private static final long TAKEOVER_DEFERRAL_MILLIS = 3_000;

  /** A standby reports its utilization if a primary assumes one that differs by more. */
  private static final double UTILIZATION_TOLERANCE = 0.1;

  private final NodeEnvironment environment;
  private final MergeService mergeService;
  private final RecoveryEstimator estimator;
  private final WorkerSpeed speed;
  private final IntSupplier sessionNumbers;
  private final BackupCap cap;
  private final boolean capped;
  private final Map<Integer, PartitionBackups> partitions = new TreeMap<>();
  private final Map<Integer, OmittedKeyStatistics> gainsByOperator = new TreeMap<>();
  private final Deque<BackupTask> tasks = new ArrayDeque<>();
  private InputTotals input = new InputTotals(0, 0);
  private long nextPlanningMillis = Long.MIN_VALUE;
  private long deferralEndMillis = Long.MIN_VALUE;
  private @Nullable BackupTask preparedTask;
  private List<OperatorPlan> runningOperators = List.of();
  private boolean positionsPending;
  private long sentBytes;

  public BackupScheduler(
      NodeEnvironment environment,
      JobState job,
      MergeService mergeService,
      WorkerSpeed speed,
      IntSupplier sessionNumbers) {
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
    cap.recordCatchUp();
    partitions.put(
        state.getPartition(),
        new PartitionBackups(
            environment,
            job.getPlan(),
            runningOperators,
            state,
            mergeService,
            index -> gainsByOperator.computeIfAbsent(index, _ -> new OmittedKeyStatistics()),
            estimateConditions(job, state.getPartition()),
            sessionNumbers));
  }

  /** Sends no backup for a few seconds, as this worker has just taken over a live partition. */
  public void deferBackups() {
    deferralEndMillis = environment.clock().getMonotonicMillis() + TAKEOVER_DEFERRAL_MILLIS;
  }

  public void removePartition(int partition) {
    partitions.remove(partition);
    tasks.clear();
  }

  /** Follows an update, or the last window of a removed query. The partitions have the plan. */
  public void applyPlan(JobState job, List<OperatorPlan> operators) {
    runningOperators = operators;
    tasks.clear();
    partitions.forEach(
        (index, partition) ->
            partition.applyPlan(job.getPlan(), operators, estimateConditions(job, index)));
  }

  public void handleJobChange(JobState job, FinishedWindows finished) {
    estimator.handleJobChange(job, finished.findFirstUnfinishedEndMillis());
  }

  /** Handles a standby's message, or what concerns this worker's own backups in a primary's. */
  public void handleMessage(JobState job, String senderAddress, BackupMessage message) {
    PartitionBackups partition = partitions.get(message.partition());
    if (message.fromStandby() && message.entries().isEmpty() && partition != null) {
      partition.handleResetRequest(message.session());
    }
    NodeIdentity standby = job.getAssignment(message.partition()).standby();
    for (BackupEntry entry : message.entries()) {
      switch (entry) {
        case BackupEntry.InputBaseline baseline -> cap.adoptBaseline(baseline);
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
      sentBytes += byteCount;
      preparedTask = null;
      if (clock.getMonotonicMillis() < nextPlanningMillis) {
        return 1;
      }
    }
    if (positionsPending) {
      positionsPending = false;
      partitions.forEach(
          (index, partition) ->
              sentBytes +=
                  partition.sendPosition(
                      cap.getBaseline(),
                      estimator.getUtilization(job.getAssignment(index).standby())));
    }
    if (clock.getMonotonicMillis() >= nextPlanningMillis) {
      nextPlanningMillis = clock.getMonotonicMillis() + PLANNING_INTERVAL_MILLIS;
      long startNanos = clock.getNanos();
      input = inputTotals.get();
      planTasks(job);
      cap.recordCost(0, clock.getNanos() - startNanos, true);
      // A step precedes all busy tasks, so those of many finished backfills would starve live work.
      return job.isLive() || !tasks.isEmpty() ? 1 : 0;
    }
    return 0;
  }

  private void planTasks(JobState job) {
    List<PartitionBackups> primaries =
        partitions.keySet().stream()
            .filter(index -> environment.identity().equals(job.getAssignment(index).primary()))
            .map(partitions::get)
            .toList();
    cap.updateCap(
        input.byteCount(),
        primaries.stream().mapToLong(PartitionBackups::countKeys).sum(),
        (double) primaries.size() / job.getPlan().layout().partitionCount(),
        speed.getBusyFraction());
    tasks.clear();
    partitions.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().planTasks(job, estimateConditions(job, entry.getKey())).stream())
        .sorted(Comparator.comparingDouble(BackupTask::risk).reversed())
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
    positionsPending = true;
  }

  private void correctUtilization(
      String primaryAddress, BackupMessage message, BackupEntry.Position position) {
    double utilization = speed.getLiveUtilization();
    if (Math.abs(utilization - position.assumedUtilization()) > UTILIZATION_TOLERANCE) {
      BackupMessage reply =
          BackupMessage.createReply(message, List.of(new BackupEntry.StandbyLoad(utilization)));
      environment
          .transport()
          .sendMessage(primaryAddress, Transport.Channel.BACKUP, reply.encodeMessage());
    }
  }

  private RecoveryConditions estimateConditions(JobState job, int partition) {
    return estimator.estimateConditions(job, partition, partitions.size(), input);
  }
}
