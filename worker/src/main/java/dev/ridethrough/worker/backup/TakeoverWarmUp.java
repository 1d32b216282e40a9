package dev.ridethrough.worker.backup;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.merge.SpeculativeBuild;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.WindowOperator;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores and reduces a few standby copies, and discards the result. A takeover otherwise runs
 * code that has not been compiled for the job's keys and backups, at a third of the speed. See
 * journal/summaries.md.
 */
public final class TakeoverWarmUp {
  /** The number for copies that omit values. */
  private static final int SUMMARY_REHEARSAL_COUNT = 4;

  /** The number for other copies, whose reduction runs at every close. */
  private static final int DENSE_REHEARSAL_COUNT = 2;

  /** A smaller copy is restored quickly even by the interpreter. */
  private static final long MIN_COPY_BYTES = 1 << 20;

  /** A larger partial's result would take too long for one step. */
  private static final int MAX_PARTIAL_BYTES = 128 << 10;

  private static final long INTERVAL_MILLIS = 250;
  private static final long IDLE_INTERVAL_MILLIS = 3_000;

  /** One result of a kind has enough rows for its code to be compiled. */
  private record ResultKind(List<Reduction> reductions, boolean isExact) {}

  private final Clock clock;
  private final StandbyStore store;
  private final JobMemory memory;
  private final BooleanSupplier mayPublish;
  private final Map<Boolean, Integer> countsByOmission = new HashMap<>();

  /** The keys of {@link #countsByOmission} for which a rehearsal has included results. */
  private final Set<Boolean> omissionsWithResults = new HashSet<>();

  private final Set<ResultKind> builtResults = new HashSet<>();
  private long nextRehearsalMillis = Long.MIN_VALUE;

  /** Results are half of the cost, so they are built only while {@code mayPublish} is true. */
  public TakeoverWarmUp(
      Clock clock, StandbyStore store, JobMemory memory, BooleanSupplier mayPublish) {
    this.memory = memory;
    this.mayPublish = mayPublish;
    this.clock = clock;
    this.store = store;
  }

  /** Rehearses one partition whose keys are decoded and not in use, or returns false. */
  public boolean warmUpTakeover(JobPlan plan, List<OperatorPlan> operators) {
    if (clock.getMonotonicMillis() < nextRehearsalMillis) {
      return false;
    }
    nextRehearsalMillis = clock.getMonotonicMillis() + INTERVAL_MILLIS;
    boolean buildsResults = mayPublish.getAsBoolean();
    for (int partition : store.listPartitions()) {
      if (store.findCopy(partition) instanceof StandbyCopy copy
          && copy.holdsValues()
          && needsRehearsal(copy.omitsValues(), buildsResults)
          && copy.getDictionary().isDecoded()
          && copy.getRetainedBytes() >= MIN_COPY_BYTES) {
        countsByOmission.merge(copy.omitsValues(), 1, Integer::sum);
        if (buildsResults) {
          omissionsWithResults.add(copy.omitsValues());
        }
        reduceCopy(copy, plan, operators, partition, buildsResults);
        return true;
      }
    }
    nextRehearsalMillis = clock.getMonotonicMillis() + IDLE_INTERVAL_MILLIS;
    return false;
  }

  private boolean needsRehearsal(boolean omitsValues, boolean buildsResults) {
    return countsByOmission.getOrDefault(omitsValues, 0)
            < (omitsValues ? SUMMARY_REHEARSAL_COUNT : DENSE_REHEARSAL_COUNT)
        || (buildsResults && !omissionsWithResults.contains(omitsValues));
  }

  private void reduceCopy(
      StandbyCopy copy,
      JobPlan plan,
      List<OperatorPlan> operators,
      int partition,
      boolean buildsResults) {
    PartitionRestore restore =
        copy.beginRestore(
            plan,
            partition,
            aggregations ->
                new PartitionState(
                    plan,
                    operators,
                    partition,
                    copy.getOpenPaneBackupTimeMillis(),
                    _ -> {},
                    aggregations));
    while (!restore.runStep()) {}
    PartitionState state = restore.state();
    for (WindowOperator operator : state.listOperators()) {
      int index = operator.getPlan().aggregationIndex();
      Stream<Segment> panes =
          state.getLiveAssembler().listOpenPanes().stream()
              .limit(1)
              .map(pane -> pane.getSegment(index));
      List<Segment> parts = Stream.concat(operator.streamSegments().limit(2), panes).toList();
      List<Reduction> reductions = operator.getPlan().reductions();
      List<byte[]> partials = state.listAggregations().get(index).encodePartials(reductions, parts);
      for (int queryIndex : operator.getPlan().queryIndexes()) {
        List<Reduction> queryReductions = plan.queries().get(queryIndex).listReductions();
        if (buildsResults
            && reductions.containsAll(queryReductions)
            && partials.stream().allMatch(partial -> partial.length <= MAX_PARTIAL_BYTES)
            && !parts.stream().allMatch(Segment::isEmpty)
            && builtResults.add(
                new ResultKind(queryReductions, parts.stream().allMatch(Segment::isExact)))) {
          buildResult(plan, queryIndex, reduction -> partials.get(reductions.indexOf(reduction)));
        }
      }
    }
    store.reclaimKeys(state);
  }

  /** The root and its alternates may never have built an approximate result. */
  private void buildResult(JobPlan plan, int queryIndex, Function<Reduction, byte[]> partials) {
    QueryPlan query = plan.queries().get(queryIndex);
    List<@Nullable PartialMerger> mergers = new ArrayList<>();
    for (Reduction reduction : query.listReductions()) {
      PartialMerger merger = new PartialMerger(plan, reduction);
      merger.addPartial(partials.apply(reduction));
      mergers.add(merger);
    }
    WindowResult result =
        SpeculativeBuild.tryBuildResult(
            query, queryIndex, query.window().getLastEnd(0), mergers, false, memory);
    if (result != null) {
      new ResultRecordCodec(plan).encodeCandidate(result, 0);
    }
  }
}
