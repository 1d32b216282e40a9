package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.state.operator.GainHistory;
import dev.ridethrough.core.state.partition.PartitionState;
import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.core.worker.merge.MergeService;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Sends one worker's backups of one job, the most endangered state first, within the cap. */
public final class BackupScheduler {
  private static final long PLANNING_INTERVAL_MILLIS = 200;

  /** Covers the first result after a takeover, which needs the same thread. */
  private static final long TAKEOVER_DEFERRAL_MILLIS = 3_000;

  private final NodeEnvironment environment;
  private final MergeService mergeService;
  private final RecoveryEstimator estimator;
  private final WorkerSpeed speed;
  private final IntSupplier sessionNumbers;
  private final BackupCap cap;
  private final boolean capped;
  private final Map<Integer, PartitionBackups> partitions = new TreeMap<>();
  private final Map<Integer, GainHistory> gainsByOperator = new TreeMap<>();
  private final Deque<BackupTask> tasks = new ArrayDeque<>();
  private InputTotals input = new InputTotals(0, 0);
  private long nextPlanningMillis = Long.MIN_VALUE;
  private long deferralEndMillis = Long.MIN_VALUE;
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
    boolean exactOnly =
        plan.queries().stream().noneMatch(query -> query.errorBudget().allowsError());
    cap =
        new BackupCap(
            environment.clock(),
            exactOnly || plan.recovery().maxReplayRowsPerSecond() != null,
            job.getClosedTimeMillis() > 0);
    capped = plan.recovery().backupMode() == RecoveryPlan.BackupMode.ADAPTIVE;
  }

  public void addPartition(JobState job, PartitionState state) {
    partitions.put(
        state.getPartition(),
        new PartitionBackups(
            environment,
            job.getPlan(),
            state,
            mergeService,
            index -> gainsByOperator.computeIfAbsent(index, _ -> new GainHistory()),
            estimateConditions(job),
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

  public void handleJobChange(JobState job) {
    estimator.handleJobChange(job);
  }

  public void handleResetRequest(BackupMessage request) {
    PartitionBackups partition = partitions.get(request.partition());
    if (partition != null) {
      partition.handleResetRequest(request.session());
    }
  }

  /** Takes from another primary's message what concerns this worker's own backups. */
  public void observeEntries(BackupMessage message) {
    for (BackupEntry entry : message.entries()) {
      if (entry instanceof BackupEntry.InputBaseline baseline) {
        cap.adoptBaseline(baseline);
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

  /** Sends at most one backup. */
  public int doWork(JobState job, Supplier<InputTotals> inputTotals) {
    Clock clock = environment.clock();
    if (clock.getMonotonicMillis() >= nextPlanningMillis) {
      nextPlanningMillis = clock.getMonotonicMillis() + PLANNING_INTERVAL_MILLIS;
      long startNanos = clock.getNanos();
      input = inputTotals.get();
      planTasks(job);
      cap.recordCost(0, clock.getNanos() - startNanos);
    }
    if (!tasks.isEmpty()
        && clock.getMonotonicMillis() >= deferralEndMillis
        && (!capped || cap.admitsTask(tasks.getFirst()))) {
      long startNanos = clock.getNanos();
      int byteCount = tasks.removeFirst().sender().getAsInt();
      cap.recordCost(byteCount, clock.getNanos() - startNanos);
      sentBytes += byteCount;
      return 1;
    }
    if (positionsPending) {
      positionsPending = false;
      partitions
          .values()
          .forEach(partition -> sentBytes += partition.sendPosition(cap.getBaseline()));
    }
    return 0;
  }

  private void planTasks(JobState job) {
    cap.updateCap(
        input.byteCount(),
        partitions.values().stream().mapToLong(PartitionBackups::countKeys).sum(),
        (double) partitions.size() / job.getPlan().layout().partitionCount(),
        speed.getBusyFraction());
    RecoveryConditions conditions = estimateConditions(job);
    tasks.clear();
    partitions.values().stream()
        .flatMap(partition -> partition.planTasks(job, conditions).stream())
        .sorted(Comparator.comparingDouble(BackupTask::risk).reversed())
        .forEachOrdered(tasks::add);
    positionsPending = true;
  }

  private RecoveryConditions estimateConditions(JobState job) {
    return estimator.estimateConditions(job, partitions.size(), input, cap.getJobBytesPerSecond());
  }
}
