package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.checkpoint.OperatorKey;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.status.SuspectWindows;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.function.IntFunction;

/** One operator in one partition, and what the current control state says about it. */
record CheckpointTarget(JobState job, OperatorKey key, int partition) {
  WindowSpec getWindow() {
    return job.getPlan().queries().get(key.queryIndexes().getFirst()).window();
  }

  int getPartitionCount() {
    return job.getPlan().layout().partitionCount();
  }

  LogPartition getLogPartition() {
    PartitionLayout submitted = job.getPlan().findSubmittedLayout();
    return Topics.getCheckpoints(
        job.getId(),
        submitted.getLogPartition(submitted.mapPartition(job.getPlan().layout(), partition)));
  }

  AggregationState getAggregation(PartitionState state) {
    return state.listAggregations().get(key.aggregationIndex());
  }

  OperatorCheckpoints getCheckpoints() {
    return job.getCheckpoints().getOperator(key);
  }

  CheckpointChain getChain() {
    return getCheckpoints().getChain(partition);
  }

  boolean mayLackRows(Checkpoint checkpoint) {
    return key.queryIndexes().stream()
        .anyMatch(index -> SuspectWindows.mayLackRows(job, index, checkpoint));
  }

  long findNeededStartMillis() {
    return job.getCheckpoints().findNeededStartMillis(key);
  }

  /** Stays true after an update to a lateness of 0, as earlier windows may still be revised. */
  boolean hasRevisions() {
    return job.getPlan().source().allowsLateness();
  }

  long getLatenessMillis() {
    LatenessPlan lateness = job.getPlan().source().lateness();
    return lateness == null ? 0 : lateness.allowedMillis();
  }

  /** Returns for how long, in event time, the operator needs a pane. */
  long getSpanMillis() {
    return getWindow().sizeMillis() + getLatenessMillis();
  }

  /** Returns the panes of the unfinished windows that end after {@code timeMillis}. */
  TimeRanges findUnfinishedPanes(long timeMillis) {
    return findPanes(timeMillis, job::getFinishedEnds);
  }

  /** Returns the panes of the non-final windows that a checkpoint at {@code timeMillis} serves. */
  TimeRanges findNonFinalPanes(long timeMillis) {
    boolean servesEarlierWindows = hasRevisions() && !getWindow().isCumulative();
    return findPanes(servesEarlierWindows ? 0 : timeMillis, job.getRevisions()::findFinalEnds);
  }

  private TimeRanges findPanes(long afterMillis, IntFunction<TimeRanges> omittedEndsByQuery) {
    TimeRanges times = TimeRanges.of(afterMillis + 1, QueryLifetime.UNBOUNDED_MILLIS + 1);
    TimeRanges ends =
        TimeRanges.computeUnion(
            key.queryIndexes().stream()
                .map(index -> times.subtractRanges(omittedEndsByQuery.apply(index))));
    return WindowEnds.getPanes(getWindow(), WindowEnds.findContainedEnds(getWindow(), ends));
  }
}
