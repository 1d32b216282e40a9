package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one worker holds of one partition. One live assembler reads the newest panes, and
 * replay assemblers read older ones; both feed the same operators and share their key dictionaries.
 */
public final class PartitionState {
  /** The objects of a partition without operators, with its assembler and backup stream. */
  private static final long OVERHEAD_BYTES = 2_048;

  private final int partition;
  private final List<AggregationState> aggregations;
  private final List<WindowOperator> operators = new ArrayList<>();
  private final List<PaneAssembler> assemblers = new ArrayList<>();
  private final InputRate inputRate = new InputRate();
  private final PartitionRevisions revisions;
  private final WindowEmitter emitter;
  private final ReplayBacklog backlog;
  private JobPlan plan;
  private KeyCompactor compactor;
  private PaneLayout paneLayout;

  private boolean keepsLastPane;

  private PaneAssembler live;
  private int liveLogPartition;
  private RowRouter router;
  private @Nullable Pane lastSealedPane;
  private @Nullable JobMemory memory;

  private long previousLiveSealMillis;
  private long sealedLiveRowCount;
  private long inputBytes;
  private SealedInput sealedInput = new SealedInput(0, 0);
  private int dictionaryVersion;
  private Supplier<OpenPaneLimit> openPaneLimit = () -> OpenPaneLimit.MAX;
  private RowJoiner joiner = (block, _, output) -> output.accept(block);

  /** Creates an empty partition whose live assembler starts at {@code liveStartMillis}. */
  public PartitionState(
      JobPlan plan,
      List<OperatorPlan> operatorPlans,
      int partition,
      long liveStartMillis,
      Consumer<PartialBatch> output) {
    this(
        plan,
        operatorPlans,
        partition,
        liveStartMillis,
        output,
        createAggregations(plan, partition));
  }

  /** Takes ownership of {@code aggregations}, which may have keys but no segments. */
  public PartitionState(
      JobPlan plan,
      List<OperatorPlan> operatorPlans,
      int partition,
      long liveStartMillis,
      Consumer<PartialBatch> output,
      List<AggregationState> aggregations) {
    this.partition = partition;
    emitter = new WindowEmitter(operators, output);
    revisions = new PartitionRevisions(output);
    backlog =
        new ReplayBacklog(
            operators,
            revisions,
            () -> getLiveAssembler().getSealedTimeMillis(),
            this::getPaneLayout);
    this.aggregations = new ArrayList<>(aggregations);
    loadPlan(plan, operatorPlans);

    previousLiveSealMillis = liveStartMillis;
    emitter.setLiveStartMillis(liveStartMillis);
    live = openLiveAssembler(liveStartMillis);
  }

  public static List<AggregationState> createAggregations(JobPlan plan, int partition) {
    List<AggregationState> aggregations = new ArrayList<>();
    AggregationState.addAggregations(aggregations, plan, partition);
    return aggregations;
  }

  /**
   * Continues with a later version of the plan. No row that an added query needs has been read,
   * because the input's codec refuses such a block until it has that version too.
   */
  public void applyPlan(JobPlan updatedPlan, List<OperatorPlan> operatorPlans) {
    loadPlan(updatedPlan, operatorPlans);
    streamPanes().forEach(pane -> pane.addSegments(aggregations));
    long liveEndMillis =
        findLogPartitionTimes(liveLogPartition).findFirstAbsent(live.getSealedTimeMillis());
    if (liveEndMillis != Long.MAX_VALUE) {
      live.deselectPanes(liveEndMillis);
    }
  }

  public int getPlanVersion() {
    return plan.getVersion();
  }

  public PaneLayout getPaneLayout() {
    return paneLayout;
  }

  public int getPartition() {
    return partition;
  }

  public List<AggregationState> listAggregations() {
    return aggregations;
  }

  public List<WindowOperator> listOperators() {
    return operators;
  }

  public PaneAssembler getLiveAssembler() {
    return live;
  }

  public PartitionRevisions getRevisions() {
    return revisions;
  }

  public ReplayBacklog getBacklog() {
    return backlog;
  }

  public InputRate getInputRate() {
    return inputRate;
  }

  /** Returns this partition's share of the blocks that any assembler has aggregated. */
  public long getInputBytes() {
    return inputBytes;
  }

  public SealedInput getSealedInput() {
    return sealedInput;
  }

  public long countLiveRows() {
    return sealedLiveRowCount + live.countOpenRows();
  }

  /**
   * Returns a number that changes whenever key IDs are renumbered or the open panes are replaced,
   * so that no backup can extend an earlier one.
   */
  public int getDictionaryVersion() {
    return dictionaryVersion;
  }

  /** Returns the newest sealed live pane, which is kept only for exact incremental backups. */
  public @Nullable Pane getLastSealedPane() {
    return lastSealedPane;
  }

  /** Replaces the live assembler, which leaves the panes before {@code startMillis} to replay. */
  public void restartLive(long startMillis) {
    live.close();
    emitter.setLiveStartMillis(startMillis);
    live = openLiveAssembler(startMillis);
  }

  /** Returns the log partition that the live assembler reads. It is complete where that changes. */
  public int getLiveLogPartition() {
    return liveLogPartition;
  }

  public int findLogPartition(long timeMillis) {
    return plan.findLogPartition(partition, timeMillis);
  }

  /** Returns the panes in which {@code logPartition} has this partition's rows. */
  public TimeRanges findLogPartitionTimes(int logPartition) {
    return plan.findLogPartitionTimes(partition, logPartition);
  }

  private PaneAssembler openLiveAssembler(long startMillis) {
    liveLogPartition = findLogPartition(startMillis);
    return openAssembler(
        TimeRanges.of(
            startMillis, findLogPartitionTimes(liveLogPartition).findFirstAbsent(startMillis)));
  }

  public PaneAssembler openAssembler(TimeRanges panes) {
    return openAssembler(panes, TimeRanges.EMPTY);
  }

  /** Like {@link #openAssembler(TimeRanges)}, but skips the on-time rows that nothing needs now. */
  public PaneAssembler openRevisionAssembler(TimeRanges panes) {
    return openAssembler(
        panes,
        panes
            .subtractRanges(backlog.findUnfinishedPanes())
            .subtractRanges(revisions.findUncachedPanes()));
  }

  private PaneAssembler openAssembler(TimeRanges panes, TimeRanges lateOnlyPanes) {
    PaneAssembler assembler = new PaneAssembler(this, panes, lateOnlyPanes);
    assemblers.add(assembler);
    return assembler;
  }

  /**
   * Continues, for one short step, to emit the windows that a seal completed beyond its first
   * batch. Returns whether it did work; the caller should read no input of that class until it has
   * none.
   *
   * @param isLive whether to emit the windows that end in live input, or the earlier ones
   * @param maxEndMillis no batch starts with a later window
   */
  public boolean emitPendingWindows(boolean isLive, long maxEndMillis) {
    return emitter.emitPendingWindows(isLive, maxEndMillis);
  }

  /**
   * Runs one step of the close of the live pane at {@code startMillis} in advance, or returns
   * false. {@code output} gets the window's batch and this partition's term.
   */
  public boolean closeEarly(long startMillis, BiConsumer<PartialBatch, PaneTerm> output) {
    PaneTerm term = live.findOpenTerm(startMillis);
    if (term == null) {
      return false;
    }
    Pane pane = live.findOpenPane(startMillis);
    for (WindowOperator operator : operators) {
      if (operator.computeEarlyBatch(startMillis, pane, term) instanceof PartialBatch batch) {
        output.accept(batch, term);
        return true;
      }
    }
    return false;
  }

  public void setSealListener(SealListener listener) {
    emitter.setSealListener(listener);
  }

  public void dropFinishedWindows(List<TimeRanges> finishedEndsByOperator) {
    operators.forEach(
        op -> op.dropFinishedWindows(finishedEndsByOperator.get(op.getPlan().index())));
    if (plan.hasSplitPanes() && !plan.source().allowsLateness()) {
      operators.forEach(WindowOperator::dropFinishedLateRows);
    }
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + streamPanes().mapToLong(Pane::getRetainedBytes).sum()
        + KeyGrowth.measureAggregations(aggregations)
        + operators.stream().mapToLong(WindowOperator::getRetainedBytes).sum()
        + revisions.getRetainedBytes();
  }

  /** Makes the partials wait until {@code jobMemory} has room for them. */
  public void setMemory(JobMemory jobMemory) {
    memory = jobMemory;
    aggregations.forEach(aggregation -> aggregation.setMemory(jobMemory));
  }

  public void setOpenPaneLimit(Supplier<OpenPaneLimit> limit) {
    openPaneLimit = limit;
  }

  OpenPaneLimit getOpenPaneLimit() {
    return openPaneLimit.get();
  }

  /** Leaves panes of each assembler with more than {@code minCount} to a later pass, if any has. */
  public boolean halveOpenPanes(int minCount) {
    return assemblers.stream().filter(each -> each.halveOpenPanes(minCount)).count() > 0;
  }

  /** Drops the keys that no segment has, and returns whether that has shrunk any dictionary. */
  public boolean dropUnusedKeys() {
    boolean hasRenumbered = compactor.compactAllKeys(this::streamSegments);
    if (hasRenumbered) {
      invalidateBackups();
    }
    return hasRenumbered;
  }

  /** As {@link #dropUnusedKeys}, including those that are kept for the next window. */
  public boolean dropWorkingSet() {
    aggregations.forEach(AggregationState::resetWorkingSet);
    return dropUnusedKeys();
  }

  /** Merges the slices of the cumulative steps that it has emitted, or returns false if none. */
  public boolean mergeEmittedSteps() {
    return operators.stream()
        .anyMatch(each -> each.getTree().mergeSlices(TimeRanges.of(1, each.getFirstPendingEnd())));
  }

  Pane createPane(long startMillis) {
    return new Pane(
        startMillis,
        aggregations.stream().map(AggregationState::createSegment).toList(),
        0,
        0,
        false);
  }

  /** Sets the function that adds the joined columns to the rows of a block in a partition. */
  public void setJoiner(RowJoiner newJoiner) {
    joiner = newJoiner;
  }

  public RowRouter getRouter() {
    return router;
  }

  /**
   * Adds the rows of a {@link RowRouter#mapBlock mapped} block that was stored in the pane at
   * {@code storedMillis}. {@code segments} takes an aggregation's index.
   */
  void addRows(Block block, long storedMillis, IntFunction<Segment> segments) {
    joiner.joinRows(
        block,
        partition,
        joined -> {
          if (memory != null && joined.getRowCount(partition) < block.getRowCount(partition)) {
            KeyGrowth.runSlice(
                aggregations, memory, () -> addJoinedRows(joined, storedMillis, segments));
          } else {
            addJoinedRows(joined, storedMillis, segments);
          }
        });
  }

  private void addJoinedRows(Block joined, long storedMillis, IntFunction<Segment> segments) {
    List<TimeRanges> aggregatedTimes = compactor.listAggregatedTimes();
    int writerCount = plan.findInputLayout(storedMillis).partitionCount();
    for (int index = 0; index < aggregatedTimes.size(); index++) {
      if (aggregatedTimes.get(index).containsTime(joined.getPaneStartMillis())
          && router.selectRows(joined, index, writerCount) instanceof Block rows) {
        segments.apply(index).addRows(rows);
      }
    }
  }

  PaneLayout createUnsplitPaneLayout() {
    return plan.createUnsplitPaneLayout();
  }

  void addInputBytes(long byteCount) {
    inputBytes += byteCount;
  }

  /** Must follow a change of an operator's panes from a checkpoint. */
  void resumeEmission() {
    emitter.updatePendingWindows();
    revisions.resumeEmission();
  }

  void invalidateBackups() {
    dictionaryVersion++;
  }

  void removeAssembler(PaneAssembler assembler) {
    assemblers.remove(assembler);
  }

  /** Takes ownership of {@code panes}, the panes with rows among the sealed {@code range}. */
  void addSealedPanes(PaneAssembler source, Manifest manifest, TimeRanges range, List<Pane> panes) {
    Seal seal = manifest.seal();
    emitter.recordManifest(manifest, partition, paneLayout);
    emitter.recordSeal(seal);
    operators.forEach(operator -> operator.addPanes(range, panes));
    revisions.addSealedPanes(seal, range, panes);
    sealedInput = sealedInput.addPanes(range, panes);
    if (source == live) {
      for (Pane pane : panes) {
        long paneMillis = paneLayout.getPaneMillis(pane.getStartMillis());
        inputRate.addSample((double) pane.getRowCount() / paneMillis, paneMillis);
      }
      sealedLiveRowCount += panes.stream().mapToLong(Pane::getRowCount).sum();
      replaceLastPane(null);
      compactKeys(previousLiveSealMillis, seal.timeMillis(), true, panes);
      previousLiveSealMillis = seal.timeMillis();
    } else if (range.hasAny()) {
      compactKeys(range.ranges().getFirst().startMillis(), seal.timeMillis(), false, panes);
    }
    for (WindowOperator operator : operators) {
      // The partial of a longer window takes another pass over the keys, and so a step of its own.
      if (source == live
          && !paneLayout.isOnePane(operator.getPlan().window(), seal.timeMillis() - 1)) {
        continue;
      }
      emitter.emitWindows(operator, true, Long.MAX_VALUE);
      if (source != live) {
        emitter.emitWindows(operator, false, Long.MAX_VALUE);
      }
    }
    for (Pane pane : panes) {
      if (source == live && keepsLastPane) {
        replaceLastPane(pane);
      } else {
        pane.release();
      }
    }
    emitter.updatePendingWindows();
  }

  private void replaceLastPane(@Nullable Pane pane) {
    if (lastSealedPane != null) {
      lastSealedPane.release();
    }
    lastSealedPane = pane;
  }

  private void compactKeys(
      long fromMillis, long sealedTimeMillis, boolean isLive, List<Pane> sealedPanes) {
    IntFunction<Stream<Segment>> segments =
        index ->
            Stream.concat(
                streamSegments(index),
                sealedPanes.stream().flatMap(pane -> pane.streamSegments(index)));
    if (compactor.compactKeys(fromMillis, sealedTimeMillis, isLive, segments)) {
      invalidateBackups();
    }
  }

  private void loadPlan(JobPlan loadedPlan, List<OperatorPlan> operatorPlans) {
    plan = loadedPlan;
    paneLayout = plan.createPaneLayout();
    AggregationState.addAggregations(aggregations, plan, partition);
    if (memory != null) {
      setMemory(memory);
    }
    compactor = new KeyCompactor(plan, aggregations);
    router = new RowRouter(plan, partition);
    for (OperatorPlan operator : operatorPlans) {
      if (operator.index() < operators.size()) {
        operators.get(operator.index()).applyPlan(operator, paneLayout);
      } else {
        AggregationState aggregation = aggregations.get(operator.aggregationIndex());
        operators.add(new WindowOperator(operator, aggregation, partition, paneLayout));
      }
    }
    if (plan.source().lateness() instanceof LatenessPlan lateness) {
      for (WindowOperator operator :
          operators.subList(revisions.getOperatorCount(), operators.size())) {
        AggregationState aggregation = aggregations.get(operator.getPlan().aggregationIndex());
        revisions.addOperator(new RevisionOperator(operator, aggregation, partition));
      }
      revisions.setLatenessMillis(lateness.findMaxAllowedMillis());
    }
    keepsLastPane =
        operatorPlans.stream().anyMatch(operator -> !operator.errorBudget().allowsError());
  }

  private Stream<Pane> streamPanes() {
    return Stream.of(
            assemblers.stream().flatMap(assembler -> assembler.listOpenPanes().stream()),
            Stream.ofNullable(lastSealedPane),
            revisions.streamQueuedPanes())
        .flatMap(Function.identity());
  }

  private Stream<Segment> streamSegments(int aggregationIndex) {
    return Stream.of(
            streamPanes().flatMap(pane -> pane.streamSegments(aggregationIndex)),
            operators.stream()
                .filter(operator -> operator.getPlan().aggregationIndex() == aggregationIndex)
                .flatMap(WindowOperator::streamSegments),
            revisions.streamSegments(aggregationIndex))
        .flatMap(Function.identity());
  }
}
