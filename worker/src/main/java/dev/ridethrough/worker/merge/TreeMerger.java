package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One node of a job's merge tree in one revision round. Only the root has a publisher. */
final class TreeMerger {
  final MergerId id;
  final long round;
  final List<OperatorMerger> operatorMergers = new ArrayList<>();
  final @Nullable ResultPublisher publisher;
  long highestEpoch = Long.MIN_VALUE;

  /** The epoch of the first root for which this merger has skipped oversized windows. */
  OptionalLong oversizedRootEpoch = OptionalLong.empty();

  /**
   * Whether it belongs to a revision round and has only waited for input since {@link #idleBytes}
   * was measured. Rounds with lost input stay so for good, and must then cost no time.
   */
  boolean isIdle;

  long idleBytes;
  boolean hasOutput;

  /** The state of its revision round at the latest {@link #dropFinishedWindows}. */
  private @Nullable RevisionRound appliedRound;

  TreeMerger(MergerId id, long round, @Nullable ResultPublisher publisher) {
    this.id = id;
    this.round = round;
    this.publisher = publisher;
  }

  void applyPlan(JobPlan plan, List<OperatorPlan> operators, MergeTree tree) {
    for (OperatorPlan operator : operators.subList(operatorMergers.size(), operators.size())) {
      operatorMergers.add(
          id.equals(tree.getRoot()) && operator.isSharded(tree)
              ? new OperatorMerger(plan, operator, 0, tree.listShards().size())
              : new OperatorMerger(plan, operator, tree.getFirstInput(id), tree.getInputCount(id)));
    }
    if (publisher != null) {
      publisher.applyPlan(plan, operators);
    }
  }

  long getRetainedBytes() {
    return isIdle
        ? idleBytes
        : operatorMergers.stream().mapToLong(OperatorMerger::getRetainedBytes).sum()
            + (publisher == null ? 0 : publisher.getRetainedBytes());
  }

  void compactWindows(long closedTimeMillis) {
    operatorMergers.forEach(merger -> merger.compactWindows(closedTimeMillis));
    isIdle = false;
  }

  void dropFinishedWindows(JobState job, List<OperatorPlan> operators) {
    if (oversizedRootEpoch.isEmpty()) {
      oversizedRootEpoch = job.getOversizedWindows().findRootEpoch();
    }
    RevisionRound revision = job.getRevisions().findRound(round);
    RevisionRound buildable =
        revision == null ? null : job.getOversizedWindows().selectBuildableWindows(revision);
    if (buildable != null && buildable.equals(appliedRound) && buildable.equals(revision)) {
      return;
    }
    appliedRound = buildable;
    isIdle = false;
    IntFunction<TimeRanges> finishedEnds =
        revision == null ? job::getFinishedEnds : revision::computeFinishedEnds;
    IntFunction<TimeRanges> skippedEnds =
        buildable == null ? job.getProgress()::findSkippedEnds : buildable::computeFinishedEnds;
    for (OperatorPlan operator : operators) {
      operatorMergers
          .get(operator.index())
          .dropFinishedWindows(operator.intersectEnds(skippedEnds));
    }
    if (publisher != null) {
      publisher.dropFinishedWindows(finishedEnds);
    }
  }
}
