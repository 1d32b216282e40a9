package dev.ridethrough.worker.backup;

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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the backup policy and the controllers' decisions for one partition into backup tasks. */
final class PartitionBackups {
  /** The longest time between two plannings, which also send the positions. */
  private static final long MAX_QUIET_MILLIS = 2_000;

  private static final int MAX_OPEN_PANE_COUNT = 8;

  /** Bounds one planning of an operator, whose new standby may lack thousands of slices. */
  private static final int MAX_PLANNED_SLICES = 64;

  /** A result waits for every partition, so one's keys precede the others' open-pane backups. */
  private static final double NEEDED_KEYS_RISK = Double.MAX_VALUE;

  /** The loss of one rack is likelier than that of two, so these follow all else that is due. */
  private static final double SECOND_STANDBY_KEYS_RISK = 1;

  /** Keys without which a later backup would be impossible. Any others are optional. */
  private static final double EXPECTED_KEYS_RISK = 0.5;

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
  private final int maxUnheldKeyCount;
  private JobPlan plan;
  private OpenPaneEncoder paneEncoder;
  private final BackupStreams streams;

  /** An increment extends the previous open-pane backup, to whichever standby that went. */
  private @Nullable BackupStream openPaneStream;

  private long sealedTimeMillis;
  private long sealedAtMillis;
  private long eventTimeMillis;
  private long liveRowCount;
  private long inputAtMillis;
  private double standbyUtilization;
  private boolean isLive;
  private long quietMillis;

  PartitionBackups(
      NodeEnvironment environment,
      JobPlan plan,
      List<OperatorPlan> runningOperators,
      PartitionState state,
      MergeService mergeService,
      IntFunction<OmittedKeyStatistics> gainsByOperator,
      RecoveryConditions conditions,
      IntSupplier sessionNumbers,
      int maxUnheldKeyCount) {
    this.maxUnheldKeyCount = maxUnheldKeyCount;
    this.environment = environment;
    streams = new BackupStreams(environment, state, sessionNumbers);
    this.mergeService = mergeService;
    this.gainsByOperator = gainsByOperator;
    this.state = state;
    policy = BackupPolicy.fromPlan(plan);

    loadPlan(plan, runningOperators, conditions);
    sealedAtMillis = environment.clock().getMonotonicMillis();
    inputAtMillis = sealedAtMillis;
    fixedSchedule = new FixedBackupSchedule(environment, plan, state);
  }

  /** Replaces the controllers, and keeps the session, so that the standby keeps its copy. */
  void applyPlan(
      JobPlan updatedPlan, List<OperatorPlan> runningOperators, RecoveryConditions conditions) {
    for (BackupStream stream : streams.listStreams()) {
      stream.applyPlan(
          operators.stream()
              .map(OperatorBackups::getPlan)
              .filter(operator -> !runningOperators.contains(operator))
              .map(OperatorPlan::index)
              .collect(Collectors.toSet()));
    }
    loadPlan(updatedPlan, runningOperators, conditions);
  }

  BackupStreams getStreams() {
    return streams;
  }

  /** Returns the tasks that are due. They stay valid until the partition's next seal. */
  List<BackupTask> planTasks(
      JobState job,
      RecoveryConditions conditions,
      Predicate<NodeIdentity> isSilent,
      boolean isSurge) {
    updateLoads(job, conditions);
    streams.updateStreams(job, isSilent);
    boolean isSealDue = sealedTimeMillis < job.getClosedTimeMillis();
    quietMillis = policy.usesController() && job.isLive() && !isSealDue ? MAX_QUIET_MILLIS : 0;
    boolean isFixedBackupDue =
        policy.sendsBackups() && !policy.usesController() && fixedSchedule.isDue();
    List<BackupTask> tasks = new ArrayList<>();
    for (BackupStream stream : streams.listStreams()) {
      List<BackupTask> streamTasks = List.of();
      if (policy.usesController()) {
        streamTasks = planAdaptiveTasks(job, stream, isSurge);
      } else if (isFixedBackupDue) {
        streamTasks =
            List.of(
                new BackupTask(1, this::aggregateOpenPanes, () -> sendFixedBackup(job, stream)));
      }
      // Where replay is limited, a standby does better to read the panes of a pending backup live.
      if (!conditions.isReplayLimited() || streamTasks.stream().noneMatch(BackupTask::isDue)) {
        stream.setBackedTime(sealedTimeMillis);
      }
      tasks.addAll(streamTasks);
    }
    return tasks;
  }

  /**
   * Tells the standbys the live position after a seal, and regularly so that they notice a loss.
   */
  int sendPositions(BackupEntry.InputBaseline baseline, double assumedUtilization) {
    standbyUtilization = assumedUtilization;
    long nowMillis = environment.clock().getMonotonicMillis();
    int byteCount = 0;
    for (BackupStream stream : streams.listStreams()) {
      if (policy.sendsBackups()
          && nowMillis >= stream.getNextPositionMillis()
          && isCurrent(stream)) {
        stream.addPosition(standbyUtilization);
        stream.addEntry(baseline);
        byteCount += stream.sendEntries();
      }
    }
    return byteCount;
  }

  /** Returns for how long after the last planning no task can become due without a close. */
  long getQuietMillis() {
    return quietMillis;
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
        .map(
            operator ->
                operator.describeStatus(plan, streams.findStandbyStream(), eventTimeMillis, isIdle))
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

  private List<BackupTask> planAdaptiveTasks(JobState job, BackupStream target, boolean isSurge) {
    List<BackupTask> tasks = new ArrayList<>();
    boolean hasKeys = true;
    boolean isComplete = true;
    for (OperatorBackups operator : operators) {
      hasKeys &= hasKeys(target, operator);
      isComplete &= planOperatorTasks(target, operator, isSurge, tasks);
    }
    boolean awaitsResults = awaitsResults(job, OPEN_PANE_BACKUP_GRACE_MILLIS);
    boolean receivesOpenPanes = hasKeys && !streams.isSecondStandby(target);
    if (receivesOpenPanes && canBackUpOpenPane() && !awaitsResults) {
      double risk = 0;
      for (OperatorBackups operator : operators) {
        risk = Math.max(risk, operator.computeOpenPaneRisk(target, eventTimeMillis));
      }
      if (risk >= 1) {
        tasks.add(
            createTask(risk, target, () -> addOpenPaneBackup(target))
                .withPreparation(this::aggregateOpenPanes));
      }
    }
    if (isComplete) {
      target.markComplete();
    }
    if (!isComplete || awaitsResults) {
      quietMillis = 0;
    } else if (receivesOpenPanes) {
      for (OperatorBackups operator : operators) {
        quietMillis = operator.findOpenPaneDelayMillis(target, eventTimeMillis, quietMillis);
      }
    }
    return tasks;
  }

  /** Adds the backups of sealed panes and keys, and returns whether the standby lacks none. */
  private boolean planOperatorTasks(
      BackupStream target, OperatorBackups operator, boolean isSurge, List<BackupTask> tasks) {
    double risk = operator.computeWindowRisk(target);
    int unheldCount = target.countUnheldKeys(operator.getPlan().aggregationIndex());
    boolean isComplete = true;
    // In a surge, the keys would take the bytes with which all standbys can be protected at once.
    boolean isSelfContained =
        unheldCount > maxUnheldKeyCount / 4 && operator.expectsSelfContainedBackups(policy);
    boolean isSecond = streams.isSecondStandby(target);
    boolean needsKeys =
        (risk >= 1 && !((isSurge || isSecond) && isSelfContained))
            || (!isSecond && operator.dependsOnOpenPaneBackups(isSelfContained, isSurge));
    boolean expectsKeys =
        isSecond ? !isSelfContained && operator.expectsSliceBackups() : operator.expectsBackups();
    if (hasKeys(target, operator)) {
      if (risk >= 1) {
        isComplete =
            !tasks.addAll(
                operator
                    .streamUnheldSlices(target)
                    .limit(MAX_PLANNED_SLICES)
                    .map(SliceContent::startMillis)
                    .map(
                        start ->
                            createTask(
                                    risk, target, () -> addSliceIfUnheld(target, operator, start))
                                .markAsSlice())
                    .toList());
      }
    } else {
      if (risk >= 1 && operator.isKeyPaneReady(policy, eventTimeMillis, true)) {
        tasks.add(
            createTask(risk, target, () -> addSelfContainedSlice(target, operator))
                .markAsSlice()
                .withPreparation(this::aggregateOpenPanes));
      }
      isComplete =
          risk < 1
              && !needsKeys
              && !(streams.findReplacedStream(target) instanceof BackupStream replaced
                  && hasKeys(replaced, operator));
    }
    if (unheldCount > maxUnheldKeyCount / 4 && (needsKeys || expectsKeys)) {
      double spareRisk = isSelfContained ? 0 : EXPECTED_KEYS_RISK;
      double neededRisk = isSecond ? SECOND_STANDBY_KEYS_RISK : NEEDED_KEYS_RISK;
      BackupTask task =
          createTask(needsKeys ? neededRisk : spareRisk, target, () -> addKeys(target, operator))
              .withUncapped(needsKeys && streams.isNewStandby(target));
      tasks.addAll(
          Collections.nCopies(
              target.countKeyMessages(operator.getPlan().aggregationIndex()), task));
    }
    return isComplete;
  }

  private boolean hasKeys(BackupStream target, OperatorBackups operator) {
    return target.countUnheldKeys(operator.getPlan().aggregationIndex()) <= maxUnheldKeyCount;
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
    return streams.listStreams().contains(target)
        && target.hasCurrentDictionary()
        && sealedTimeMillis == state.getLiveAssembler().getSealedTimeMillis();
  }

  /** Sends all operators in one message. A full backup starts a session, so it has every key. */
  private int sendFixedBackup(JobState job, BackupStream stream) {
    if (!streams.listStreams().contains(stream)) {
      return 0;
    }
    fixedSchedule.recordBackup();
    BackupStream target =
        policy.resendsKeys() || !stream.hasCurrentDictionary()
            ? streams.restartStream(job, stream)
            : stream;
    addAllState(target);
    return target.sendEntries();
  }

  private void addAllState(BackupStream target) {
    for (OperatorBackups operator : operators) {
      while (target.countUnheldKeys(operator.getPlan().aggregationIndex()) > 0) {
        addKeys(target, operator);
      }
      operator.streamUnheldSlices(target).forEach(slice -> addSlice(target, operator, slice));
    }
    addOpenPaneBackup(target);
    target.setBackedTime(state.getLiveAssembler().getSealedTimeMillis());
    target.markComplete();
    target.addPosition(standbyUtilization);
  }

  private static void addKeys(BackupStream target, OperatorBackups operator) {
    operator.measureBackup(() -> target.addKeys(operator.getPlan().aggregationIndex()));
  }

  private void addSelfContainedSlice(BackupStream target, OperatorBackups operator) {
    if (operator.isKeyPaneReady(policy, eventTimeMillis, false)) {
      operator.addSelfContainedSlice(policy, target);
    }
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
      if (!target.equals(openPaneStream)) {
        target.discardIncrementBases();
        openPaneStream = target;
      }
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
