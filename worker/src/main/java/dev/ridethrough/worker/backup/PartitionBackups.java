package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.SliceContent;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the backup policy and the controllers' decisions for one partition into backup tasks. */
final class PartitionBackups {
  private static final long POSITION_INTERVAL_MILLIS = 2_000;
  private static final int MAX_OPEN_PANE_COUNT = 8;

  /** Bounds one planning of an operator, whose new standby may lack thousands of slices. */
  private static final int MAX_PLANNED_SLICES = 64;

  /** A backup waits for the key dictionary while the standby lacks more keys than this. */
  private static final int MAX_UNHELD_KEYS = BackupStream.KEYS_PER_MESSAGE;

  /** A result waits for every partition, so one's keys precede the others' repeated backups. */
  private static final double NEEDED_KEYS_RISK = Double.MAX_VALUE;

  /** After a move there is no backup without the keys, so needed ones are uncapped this long. */
  private static final long NEW_STANDBY_MILLIS = 60_000;

  /**
   * How long the open-pane backup of a sealed pane is kept while that pane's results are pending.
   */
  private static final long OPEN_PANE_BACKUP_GRACE_MILLIS = 1_000;

  /** After this long without a row, and in a live job a pane more, the reported input rate is 0. */
  private static final long INPUT_TIMEOUT_MILLIS = 10_000;

  private final NodeEnvironment environment;

  private final BackupPolicy policy;
  private final FixedBackupSchedule fixedSchedule;
  private final PartitionState state;
  private final List<OperatorBackups> operators = new ArrayList<>();
  private final MergeService mergeService;
  private final IntFunction<OmittedKeyStatistics> gainsByOperator;
  private final IntSupplier sessionNumbers;
  private JobPlan plan;
  private OpenPaneEncoder paneEncoder;
  private @Nullable BackupStream stream;
  private @Nullable NodeIdentity standby;
  private long uncappedUntilMillis = Long.MIN_VALUE;
  private long sealedTimeMillis;
  private long sealedAtMillis;
  private long backedTimeMillis;
  private long eventTimeMillis;
  private long liveRowCount;
  private long inputAtMillis;
  private long nextPositionMillis = Long.MIN_VALUE;
  private double standbyUtilization;
  private boolean isLive;

  PartitionBackups(
      NodeEnvironment environment,
      JobPlan plan,
      List<OperatorPlan> runningOperators,
      PartitionState state,
      MergeService mergeService,
      IntFunction<OmittedKeyStatistics> gainsByOperator,
      RecoveryConditions conditions,
      IntSupplier sessionNumbers) {
    this.environment = environment;
    this.sessionNumbers = sessionNumbers;
    this.mergeService = mergeService;
    this.gainsByOperator = gainsByOperator;
    this.state = state;
    policy = BackupPolicy.fromPlan(plan);

    loadPlan(plan, runningOperators, conditions);
    backedTimeMillis = state.getLiveAssembler().getSealedTimeMillis();
    sealedAtMillis = environment.clock().getMonotonicMillis();
    inputAtMillis = sealedAtMillis;
    fixedSchedule = new FixedBackupSchedule(environment, plan, state);
  }

  /** Replaces the controllers, and keeps the session, so that the standby keeps its copy. */
  void applyPlan(
      JobPlan updatedPlan, List<OperatorPlan> runningOperators, RecoveryConditions conditions) {
    if (stream != null) {
      stream.applyPlan(
          operators.stream()
              .map(OperatorBackups::getPlan)
              .filter(operator -> !runningOperators.contains(operator))
              .map(OperatorPlan::index)
              .collect(Collectors.toSet()));
    }
    loadPlan(updatedPlan, runningOperators, conditions);
  }

  void handleResetRequest(BackupSession session) {
    if (stream != null && stream.getSession().equals(session)) {
      stream = null;
    }
  }

  /** Returns the tasks that are due. They stay valid until the partition's next seal. */
  List<BackupTask> planTasks(JobState job, RecoveryConditions conditions) {
    updateLoads(job, conditions);
    Assignment assignment = job.getAssignment(state.getPartition());
    if (stream == null || !stream.isValidFor(assignment)) {
      stream = openStream(job);
    }
    if (stream == null) {
      return List.of();
    }
    List<BackupTask> tasks =
        switch (policy.trigger()) {
          case CONTROLLER -> planAdaptiveTasks(job, stream);
          case NEVER -> List.of();
          case INTERVAL, ROW_COUNT ->
              fixedSchedule.isDue()
                  ? List.of(new BackupTask(1, this::aggregateOpenPanes, () -> sendFixedBackup(job)))
                  : List.of();
        };
    // Where replay is limited, a standby does better to read the panes of a pending backup live.
    boolean holdsPosition =
        conditions.isReplayLimited() && tasks.stream().anyMatch(BackupTask::isDue);
    if (!holdsPosition && backedTimeMillis != sealedTimeMillis) {
      backedTimeMillis = sealedTimeMillis;
      nextPositionMillis = Long.MIN_VALUE;
    }
    return tasks;
  }

  /** Tells the standby the live position after a seal, and regularly so that it notices a loss. */
  int sendPosition(BackupEntry.InputBaseline baseline, double assumedUtilization) {
    standbyUtilization = assumedUtilization;
    long nowMillis = environment.clock().getMonotonicMillis();
    if (stream == null
        || !policy.sendsBackups()
        || nowMillis < nextPositionMillis
        || !isCurrent(stream)) {
      return 0;
    }
    nextPositionMillis = nowMillis + POSITION_INTERVAL_MILLIS;
    stream.addPosition(backedTimeMillis, standbyUtilization);
    stream.addEntry(baseline);
    return stream.sendEntries();
  }

  long countKeys() {
    return state.listAggregations().stream()
        .mapToLong(AggregationState::getAggregatedKeyCount)
        .sum();
  }

  List<OperatorStatus> describeOperators() {
    long timeoutMillis = INPUT_TIMEOUT_MILLIS + (isLive ? plan.paneMillis() : 0);
    boolean isIdle = environment.clock().getMonotonicMillis() - inputAtMillis > timeoutMillis;
    return operators.stream()
        .map(operator -> operator.describeStatus(plan, stream, eventTimeMillis, isIdle))
        .toList();
  }

  private void loadPlan(
      JobPlan loadedPlan, List<OperatorPlan> runningOperators, RecoveryConditions conditions) {
    plan = loadedPlan;
    operators.clear();
    long paneMillis = OperatorPlan.estimatePaneMillis(plan, runningOperators);
    for (OperatorPlan operator : runningOperators) {
      BackupController controller =
          new BackupController(
              operator, plan.recovery(), paneMillis, plan.source().watermarkDelayMillis());
      operators.add(
          new OperatorBackups(
              environment.clock(),
              state.listOperators().get(operator.index()),
              state,
              controller,
              mergeService,
              gainsByOperator.apply(operator.index()),
              conditions));
    }
    paneEncoder = new OpenPaneEncoder(plan, state, operators);
  }

  private void updateLoads(JobState job, RecoveryConditions conditions) {
    long nowMillis = environment.clock().getMonotonicMillis();
    PaneAssembler live = state.getLiveAssembler();
    if (sealedTimeMillis != live.getSealedTimeMillis()) {
      sealedTimeMillis = live.getSealedTimeMillis();
      sealedAtMillis = nowMillis;
    }
    isLive = job.isLive();
    if (liveRowCount != state.countLiveRows()) {
      liveRowCount = state.countLiveRows();
      inputAtMillis = nowMillis;
    }
    eventTimeMillis =
        job.isLive()
            ? environment.clock().getEpochMillis()
            : sealedTimeMillis + (long) ((nowMillis - sealedAtMillis) * conditions.eventSpeed());
    double openRowsPerMilli =
        (double) live.countOpenRows() / Math.max(2_000, eventTimeMillis - sealedTimeMillis);
    operators.forEach(
        operator -> operator.updateLoad(conditions, job.isLive() ? openRowsPerMilli : 0));
  }

  private @Nullable BackupStream openStream(JobState job) {
    Assignment assignment = job.getAssignment(state.getPartition());
    if (assignment.standby() == null || !environment.identity().equals(assignment.primary())) {
      standby = null;
      return null;
    }
    if (!assignment.standby().equals(standby)) {
      standby = assignment.standby();
      if (job.getClosedTimeMillis() > 0) {
        uncappedUntilMillis = environment.clock().getMonotonicMillis() + NEW_STANDBY_MILLIS;
      }
    }
    BackupSession session = new BackupSession(assignment.epoch(), sessionNumbers.getAsInt());
    return new BackupStream(environment, job, state, assignment.standby(), session);
  }

  private List<BackupTask> planAdaptiveTasks(JobState job, BackupStream target) {
    List<BackupTask> tasks = new ArrayList<>();
    double openPaneRisk = 0;
    if (canBackUpOpenPane() && !awaitsResults(job, OPEN_PANE_BACKUP_GRACE_MILLIS)) {
      for (OperatorBackups operator : operators) {
        openPaneRisk =
            Math.max(openPaneRisk, operator.computeOpenPaneRisk(target, eventTimeMillis));
      }
    }
    boolean keysComplete = true;
    for (OperatorBackups operator : operators) {
      int aggregationIndex = operator.getPlan().aggregationIndex();
      int unheldCount = target.countUnheldKeys(aggregationIndex);
      keysComplete &= unheldCount <= MAX_UNHELD_KEYS;
      double risk = operator.computeWindowRisk(target);
      boolean needsKeys = risk >= 1 || operator.dependsOnOpenPaneBackups();
      if (risk >= 1 && unheldCount <= MAX_UNHELD_KEYS) {
        operator
            .streamUnheldSlices(target)
            .limit(MAX_PLANNED_SLICES)
            .map(SliceContent::startMillis)
            .map(start -> createTask(risk, target, () -> addSliceIfUnheld(target, operator, start)))
            .forEachOrdered(tasks::add);
      }
      if (unheldCount > MAX_UNHELD_KEYS / 4 && (needsKeys || operator.expectsBackups())) {
        BackupTask task =
            createTask(needsKeys ? NEEDED_KEYS_RISK : 0, target, () -> addKeys(target, operator))
                .withUncapped(
                    needsKeys && environment.clock().getMonotonicMillis() < uncappedUntilMillis);
        tasks.addAll(
            Collections.nCopies(Math.ceilDiv(unheldCount, BackupStream.KEYS_PER_MESSAGE), task));
      }
    }
    if (openPaneRisk >= 1 && keysComplete) {
      tasks.add(
          createTask(openPaneRisk, target, () -> addOpenPaneBackup(target))
              .withPreparation(this::aggregateOpenPanes));
    }
    return tasks;
  }

  private BackupTask createTask(double risk, BackupStream target, Runnable encoder) {
    return new BackupTask(
        risk,
        () -> {
          if (!isCurrent(target)) {
            return 0;
          }
          encoder.run();
          return target.sendEntries();
        });
  }

  private boolean isCurrent(BackupStream target) {
    return target == stream
        && target.hasCurrentDictionary()
        && sealedTimeMillis == state.getLiveAssembler().getSealedTimeMillis();
  }

  /** Sends all operators in one message. A full backup starts a session, so it has every key. */
  private int sendFixedBackup(JobState job) {
    fixedSchedule.recordBackup();
    if (policy.resendsKeys() || stream == null || !stream.hasCurrentDictionary()) {
      stream = openStream(job);
    }
    if (stream == null) {
      return 0;
    }
    addAllState(stream);
    return stream.sendEntries();
  }

  private void addAllState(BackupStream target) {
    for (OperatorBackups operator : operators) {
      while (target.countUnheldKeys(operator.getPlan().aggregationIndex()) > 0) {
        addKeys(target, operator);
      }
      operator.streamUnheldSlices(target).forEach(slice -> addSlice(target, operator, slice));
    }
    addOpenPaneBackup(target);
    target.addPosition(state.getLiveAssembler().getSealedTimeMillis(), standbyUtilization);
  }

  private static void addKeys(BackupStream target, OperatorBackups operator) {
    operator.measureBackup(() -> target.addKeys(operator.getPlan().aggregationIndex()));
  }

  /** Replay may have changed or released the slice since the task was planned. */
  private void addSliceIfUnheld(BackupStream target, OperatorBackups operator, long startMillis) {
    operator
        .findUnheldSlice(target, startMillis)
        .ifPresent(slice -> addSlice(target, operator, slice));
  }

  private void addSlice(BackupStream target, OperatorBackups operator, SliceContent slice) {
    Completeness completeness =
        operator.chooseSliceCompleteness(policy, slice.panes().sumLengths(), slice.lossCount());
    operator.measureBackup(() -> target.addSlice(operator.getPlan(), slice, completeness));
  }

  private void addOpenPaneBackup(BackupStream target) {
    if (canBackUpOpenPane()) {
      target.addOpenPaneBackup(
          (pane, held) -> paneEncoder.encodePane(target, pane, held, eventTimeMillis));
    }
  }

  private void aggregateOpenPanes() {
    for (Pane pane : state.getLiveAssembler().listOpenPanes()) {
      for (int index = 0; index < plan.aggregations().size(); index++) {
        pane.getSegment(index).flushRows();
      }
    }
  }

  private boolean canBackUpOpenPane() {
    PaneAssembler live = state.getLiveAssembler();
    int paneCount = live.listOpenPanes().size();
    return live.holdsAllUnsealedRows() && paneCount > 0 && paneCount <= MAX_OPEN_PANE_COUNT;
  }

  /** Returns whether a seal within the last {@code maxAgeMillis} has unfinished windows. */
  boolean awaitsResults(JobState job, long maxAgeMillis) {
    return environment.clock().getMonotonicMillis() - sealedAtMillis < maxAgeMillis
        && operators.stream()
            .map(OperatorBackups::getPlan)
            .anyMatch(
                op ->
                    WindowEnds.findFirstAbsentEnd(op.window(), op.getFinishedEnds(job))
                        <= sealedTimeMillis);
  }
}
