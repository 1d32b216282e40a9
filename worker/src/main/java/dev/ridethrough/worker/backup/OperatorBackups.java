package dev.ridethrough.worker.backup;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.OmissionPolicy;
import dev.ridethrough.worker.state.approximation.SelfContainedBackup;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.InputRate;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.SliceContent;
import dev.ridethrough.worker.state.partition.WindowOperator;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One operator instance's controller, its latest load, and what its backups have cost. */
final class OperatorBackups {
  /** How many separate steps of a cumulative window share the budget of one backup. */
  private static final int EXPECTED_STEP_BACKUP_COUNT = 8;

  /** The share of the keys that the open pane may lack, before and from its last fifth on. */
  private static final double EARLY_ABSENT_SHARE = 0.01;

  private static final double LATE_ABSENT_SHARE = 0.25;
  private static final double LATE_PANE_PHASE = 0.8;

  /** A self-contained backup that lists more than this share of the keys only delays them. */
  private static final double MAX_LISTED_SHARE = 0.4;

  private final Clock clock;
  private final WindowOperator operator;

  /** The plan that {@link #controller} follows, also after an update of the operator. */
  private final OperatorPlan operatorPlan;

  private final PartitionState state;
  private final BackupController controller;
  private final MergeService mergeService;
  private final OmittedKeyStatistics gains;
  private final boolean allowsOmission;
  private BackupController.Load load;

  /** The last key pane with which a self-contained backup would have been too large. */
  private long declinedPaneMillis = Long.MIN_VALUE;

  private long backupCount;
  private long backupBytes;
  private long backupNanos;

  OperatorBackups(
      Clock clock,
      WindowOperator operator,
      PartitionState state,
      BackupController controller,
      MergeService mergeService,
      OmittedKeyStatistics gains,
      RecoveryConditions conditions) {
    this.clock = clock;
    this.operator = operator;
    operatorPlan = operator.getPlan();
    this.state = state;
    this.controller = controller;
    this.mergeService = mergeService;
    this.gains = gains;
    load = new BackupController.Load(0, 1, 0, conditions);
    allowsOmission =
        OmissionPolicy.allowsOmission(getAggregation().getSchema(), operatorPlan.reductions());
  }

  OperatorPlan getPlan() {
    return operatorPlan;
  }

  /** Takes new measurements. {@code openRowsPerMilli} is the rate so far in the open pane. */
  void updateLoad(RecoveryConditions conditions, double openRowsPerMilli) {
    InputRate rate = state.getInputRate();
    double sealedRate = rate.getRowsPerMilli();
    double openTrend = sealedRate > 0 ? Math.min(2, openRowsPerMilli / sealedRate) : 1;
    load =
        new BackupController.Load(
            Math.max(sealedRate, openRowsPerMilli),
            Math.max(rate.getTrend(), openTrend),
            state.listAggregations().get(getPlan().aggregationIndex()).getAggregatedKeyCount(),
            conditions);
  }

  /** Returns the slices of open windows of which the standby lacks a pane, newest first. */
  Stream<SliceContent> streamUnheldSlices(BackupStream stream) {
    return operator.streamUnheldSlices(getSealedTimeMillis(), stream.getHeldPanes(getPlan()));
  }

  Optional<SliceContent> findUnheldSlice(BackupStream stream, long startMillis) {
    return operator
        .findSlice(getSealedTimeMillis(), startMillis)
        .filter(slice -> !stream.getHeldPanes(getPlan()).containsAll(slice.panes()));
  }

  /** Returns the segments of the sealed panes of the next window to end; none if it hops. */
  List<Segment> listTumblingWindowParts() {
    WindowSpec window = getPlan().window();
    return window.isHopping()
        ? List.of()
        : operator
            .findSlice(getSealedTimeMillis(), window.getFirstPaneStart(getNextEnd()))
            .map(SliceContent::segments)
            .orElse(List.of());
  }

  /** Returns the risk of the next window to end, which has the most panes and the least time. */
  double computeWindowRisk(BackupStream stream) {
    return controller.computeWindowRisk(
        load, getUnbackedMillis(stream), getNextEnd() - getSealedTimeMillis());
  }

  double computeOpenPaneRisk(BackupStream stream, long eventTimeMillis) {
    long unbackedRows = countUnbackedRows(stream);
    return unbackedRows == 0
        ? 0
        : controller.computeOpenPaneRisk(load, unbackedRows, getNextEnd() - eventTimeMillis);
  }

  long findOpenPaneDelayMillis(BackupStream stream, long eventTimeMillis, long maxMillis) {
    return controller.findOpenPaneDelayMillis(
        load, countUnbackedRows(stream), getNextEnd() - eventTimeMillis, maxMillis);
  }

  boolean dependsOnOpenPaneBackups(boolean hasSelfContainedBackups, boolean isSurge) {
    return controller.dependsOnOpenPaneBackups(load, hasSelfContainedBackups, isSurge);
  }

  /**
   * Returns false if the query has no self-contained backup, the last pane allowed none, or a pane
   * has fewer rows than there are keys.
   */
  boolean expectsSelfContainedBackups(BackupPolicy policy) {
    long previousPaneMillis =
        state.getPaneLayout().getPaneStart(Math.max(0, getSealedTimeMillis() - 1));
    return (controller.getRateRatio(load) >= 1 || gains.forcesOmission())
        && declinedPaneMillis < previousPaneMillis
        && supportsSelfContainedBackup(policy);
  }

  /**
   * Returns whether the open pane has enough of the keys for a self-contained backup.
   *
   * @param hasBufferedRows whether its rows may not all be aggregated, so that true means "perhaps"
   */
  boolean isKeyPaneReady(BackupPolicy policy, long eventTimeMillis, boolean hasBufferedRows) {
    long startMillis = getSealedTimeMillis();
    Pane pane = state.getLiveAssembler().findOpenPane(startMillis);
    if (pane == null || declinedPaneMillis == startMillis || !supportsSelfContainedBackup(policy)) {
      return false;
    }
    double phase =
        (double) (eventTimeMillis - startMillis) / state.getPaneLayout().getPaneMillis(startMillis);
    if (gains.forcesOmission()) {
      return true;
    }
    double maxAbsentShare = phase < LATE_PANE_PHASE ? EARLY_ABSENT_SHARE : LATE_ABSENT_SHARE;
    boolean isReady = pane.getRowCount() >= (1 - maxAbsentShare) * load.keyCount();
    if (isReady && hasBufferedRows && phase >= LATE_PANE_PHASE) {
      return true;
    }
    isReady =
        isReady
            && computeAbsentShare(pane.getSegment(getPlan().aggregationIndex())) <= maxAbsentShare;
    if (phase >= 1 && !isReady) {
      declinedPaneMillis = startMillis;
    }
    return isReady;
  }

  /** Returns the share of the keys that the aggregated rows of {@code segment} lack. */
  private double computeAbsentShare(Segment segment) {
    BitVector keys = new BitVector();
    segment.collectAggregatedKeys(keys);
    return 1 - (double) keys.countBits() / Math.max(1, load.keyCount());
  }

  /** Adds the slice of the open pane, unless the standby has it or it would be too large. */
  void addSelfContainedSlice(BackupPolicy policy, BackupStream stream) {
    long startMillis = getSealedTimeMillis();
    Pane pane = state.getLiveAssembler().findOpenPane(startMillis);
    SliceContent slice = findUnheldSlice(stream, operator.findSliceStart(startMillis)).orElse(null);
    if (pane == null || slice == null) {
      return;
    }
    measureBackup(
        () -> {
          Optional<byte[]> backup =
              SelfContainedBackup.encodeBackup(
                  getAggregation(),
                  slice.segments(),
                  chooseSliceCompleteness(policy, slice.panes().sumLengths(), slice.lossCount()),
                  pane.getSegment(getPlan().aggregationIndex()),
                  gains.forcesOmission()
                      ? Integer.MAX_VALUE
                      : (int) (MAX_LISTED_SHARE * load.keyCount()));
          declinedPaneMillis = backup.isEmpty() ? startMillis : declinedPaneMillis;
          return backup
              .map(bytes -> stream.addSelfContainedSlice(getPlan(), slice, pane, bytes))
              .orElse(0);
        });
  }

  /** The slices of a hopping window end before the open pane, so that it cannot hold their keys. */
  private boolean supportsSelfContainedBackup(BackupPolicy policy) {
    return policy.allowsOmission()
        && allowsOmission
        && !getPlan().window().isHopping()
        && controller.allowsError(load);
  }

  private AggregationState getAggregation() {
    return state.listAggregations().get(getPlan().aggregationIndex());
  }

  boolean prefersExactOpenPane(BackupPolicy policy) {
    return policy.usesController() && controller.prefersExactOpenPane(load);
  }

  boolean expectsSliceBackups() {
    return controller.expectsSliceBackups(load);
  }

  boolean expectsBackups() {
    return controller.expectsBackups(load);
  }

  /**
   * Returns whether every open window would be on time without an open-pane backup of the open
   * pane.
   */
  boolean canReplayOpenPane(BackupStream stream) {
    return controller.canReplayOpenPane(
        load, getUnbackedMillis(stream), getNextEnd() - getSealedTimeMillis());
  }

  /** Returns the span of event time in which {@code rowCount} rows arrive, a low estimate. */
  long estimateSpanMillis(long rowCount) {
    return (long) (rowCount / load.rowsPerMilli());
  }

  Completeness chooseCompleteness(long coveredMillis, int lossCount, boolean allowsOmission) {
    return controller.chooseCompleteness(
        load,
        Math.max(1, coveredMillis),
        lossCount,
        allowsOmission ? gains : null,
        mergeService.findHints(getPlan()));
  }

  /** The errors of a hopping window's slices add up, so they share its budget and keep all keys. */
  Completeness chooseSliceCompleteness(BackupPolicy policy, long coveredMillis, int lossCount) {
    WindowSpec window = getPlan().window();
    if (!policy.allowsRounding()) {
      return Completeness.EXACT;
    }
    if (window.isCumulative()) {
      return chooseCumulativeCompleteness(policy, coveredMillis, lossCount);
    }
    long sliceCount = window.getSliceCount();
    return chooseCompleteness(
            Math.min(coveredMillis, window.slideMillis()),
            lossCount,
            policy.allowsOmission() && sliceCount == 1)
        .divideBudget(sliceCount);
  }

  /**
   * The merged steps are backed up like a tumbling window, and a single step like a hopping one.
   */
  private Completeness chooseCumulativeCompleteness(
      BackupPolicy policy, long coveredMillis, int lossCount) {
    return coveredMillis > getPlan().window().slideMillis()
        ? chooseCompleteness(coveredMillis, lossCount, policy.allowsOmission())
        : chooseCompleteness(coveredMillis, lossCount, false)
            .divideBudget(EXPECTED_STEP_BACKUP_COUNT);
  }

  /** Runs {@code encoder}, which returns a size, and charges its cost to this operator. */
  void measureBackup(IntSupplier encoder) {
    long startNanos = clock.getNanos();
    backupBytes += encoder.getAsInt();
    backupNanos += clock.getNanos() - startNanos;
    backupCount++;
  }

  OperatorStatus describeStatus(
      JobPlan plan, @Nullable BackupStream stream, long eventTimeMillis, boolean isIdle) {
    long endMillis = getNextEnd();
    long windowMillis = endMillis - getPlan().window().getStart(endMillis);
    long sealedMillis = windowMillis - (endMillis - getSealedTimeMillis());
    long backedMillis = stream == null ? 0 : stream.getBackedMillis(getPlan(), endMillis);
    long unbackedMillis = Math.max(0, sealedMillis - backedMillis);
    long delayMillis =
        BackupPolicy.fromPlan(plan).duplicatesPartitions()
            ? controller.getUsualDelayMillis(load)
            : controller.estimateDelayMillis(
                load, unbackedMillis, countUnbackedRows(stream), endMillis - eventTimeMillis);
    OperatorStatus.Policy policy = describePolicy(plan, sealedMillis, unbackedMillis);
    boolean lossy = stream != null && stream.holdsApproximation(getPlan(), endMillis);
    List<String> queryNames =
        getPlan().queryIndexes().stream().map(i -> plan.queries().get(i).name()).toList();
    return new OperatorStatus(
        String.join("+", queryNames) + "#" + getPlan().aggregationIndex(),
        queryNames,
        policy,
        new OperatorStatus.Inputs(
            isIdle ? 0 : load.rowsPerMilli() * 1e3 * load.conditions().eventSpeed(),
            controller.getRateRatio(load),
            load.keyCount(),
            load.conditions().mergeLevels(),
            load.conditions().fanIn(),
            getPlan().errorBudget().relative().doubleValue(),
            Math.clamp(1 - (double) (endMillis - eventTimeMillis) / windowMillis, 0, 1),
            load.conditions().getReplayRowsPerSecond()),
        new OperatorStatus.Cost(backupCount, backupBytes, backupNanos / 1e9),
        new OperatorStatus.Risk(delayMillis, lossy ? policy.relativeError() : 0));
  }

  private OperatorStatus.Policy describePolicy(
      JobPlan plan, long sealedMillis, long unbackedMillis) {
    BackupPolicy policy = BackupPolicy.fromPlan(plan);
    Completeness completeness = chooseSliceCompleteness(policy, sealedMillis, 0);
    boolean ranks =
        getPlan().reductions().stream().anyMatch(Reduction.TopMembers.class::isInstance);
    double relativeError =
        completeness.relativeError()
            * (getPlan().window().isHopping() ? getPlan().window().getSliceCount() : 1);
    String kept =
        completeness.equals(Completeness.EXACT)
            ? "exact"
            : completeness.gains() != null && ranks ? "heavy_keys" : "rounded";
    if (!policy.sendsBackups()) {
      return new OperatorStatus.Policy("never", null, kept, 0);
    }
    if (!policy.usesController()) {
      return new OperatorStatus.Policy(
          "fixed", plan.recovery().backupIntervalMillis(), kept, relativeError);
    }
    OptionalLong intervalMillis =
        controller.planIntervalMillis(load, unbackedMillis, getNextEnd() - getSealedTimeMillis());
    boolean planned = intervalMillis.isPresent() || controller.expectsOpenPaneBackups(load);
    return new OperatorStatus.Policy(
        controller.backsUpEveryPane(load) ? "every_pane" : planned ? "near_window_end" : "never",
        intervalMillis.isPresent() ? intervalMillis.getAsLong() : null,
        kept,
        relativeError);
  }

  /** Returns the rows of the next window's open panes that no usable open-pane backup holds. */
  private long countUnbackedRows(@Nullable BackupStream stream) {
    long rowCount = 0;
    for (Pane pane : state.getLiveAssembler().listOpenPanes()) {
      if (pane.getStartMillis() < getNextEnd()) {
        rowCount += pane.getRowCount() - (stream == null ? 0 : stream.countBackedRows(pane));
      }
    }
    return rowCount;
  }

  private long getUnbackedMillis(BackupStream stream) {
    return operator
        .findBackupPanes(getSealedTimeMillis())
        .subtractRanges(stream.getHeldPanes(getPlan()))
        .sumLengths();
  }

  private long getNextEnd() {
    return getPlan().window().getFirstEnd(getSealedTimeMillis());
  }

  private long getSealedTimeMillis() {
    return state.getLiveAssembler().getSealedTimeMillis();
  }
}
