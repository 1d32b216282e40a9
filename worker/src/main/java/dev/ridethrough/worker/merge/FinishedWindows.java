package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a job that had a durable exact result at one control offset.
 *
 * @param endsByOperator the finished window ends, by operator index
 * @param lostPanes panes whose windows cannot finish, so that later windows must not wait for them
 * @param firstUnblockedRound the oldest revision round with buildable windows that need none of
 *     {@code lostPanes}, reduced to those; null if no pane is lost
 * @param firstUnfinishedEnds by operator index, derived from the other components once for all
 *     batches and hedge checks
 */
public record FinishedWindows(
    List<OperatorPlan> operators,
    List<TimeRanges> endsByOperator,
    TimeRanges lostPanes,
    @Nullable RevisionRound firstUnblockedRound,
    List<Long> firstUnfinishedEnds) {
  public FinishedWindows(
      List<OperatorPlan> operators, List<TimeRanges> endsByOperator, TimeRanges lostPanes) {
    this(operators, endsByOperator, lostPanes, null);
  }

  private FinishedWindows(
      List<OperatorPlan> operators,
      List<TimeRanges> endsByOperator,
      TimeRanges lostPanes,
      @Nullable RevisionRound firstUnblockedRound) {
    this(
        operators,
        endsByOperator,
        lostPanes,
        firstUnblockedRound,
        operators.stream()
            .map(operator -> findFirstUnfinishedEnd(operator, endsByOperator, lostPanes))
            .toList());
  }

  public static FinishedWindows fromJob(JobState job, List<OperatorPlan> operators) {
    TimeRanges lostPanes = job.findLostPanes();
    return new FinishedWindows(
        operators,
        operators.stream().map(operator -> operator.getFinishedEnds(job)).toList(),
        lostPanes,
        lostPanes.hasAny() ? findFirstUnblockedRound(job, lostPanes) : null);
  }

  private static @Nullable RevisionRound findFirstUnblockedRound(
      JobState job, TimeRanges lostPanes) {
    return job.getRevisions().listRounds().stream()
        .map(job.getOversizedWindows()::selectBuildableWindows)
        .map(round -> job.getRevisions().selectUnblockedWindows(round, lostPanes))
        .filter(RevisionRound::hasPendingWindow)
        .findFirst()
        .orElse(null);
  }

  /** Omits the operators of removed queries whose last windows are finished. */
  public List<OperatorPlan> listRunningOperators() {
    return operators.stream()
        .filter(each -> getEnds(each.index()).findFirstAbsent(1) < QueryLifetime.UNBOUNDED_MILLIS)
        .toList();
  }

  public TimeRanges getEnds(int operatorIndex) {
    return endsByOperator.get(operatorIndex);
  }

  /**
   * Returns whether no merger needs {@code batch} any more. Its sender has seen its round start.
   */
  boolean containsBatch(JobState job, PartialBatch batch) {
    if (batch.round() == 0) {
      return getEnds(batch.operatorIndex()).containsAll(batch.ends());
    }
    RevisionRound round = job.getRevisions().findRound(batch.round());
    if (round == null) {
      return true;
    }
    RevisionRound buildable = job.getOversizedWindows().selectBuildableWindows(round);
    return operators.get(batch.operatorIndex()).queryIndexes().stream()
        .noneMatch(index -> buildable.getPendingEnds(index).containsAny(batch.ends()));
  }

  /** Returns the earliest end of any unfinished window without a lost pane. */
  public long findFirstUnfinishedEndMillis() {
    return firstUnfinishedEnds.isEmpty() ? Long.MAX_VALUE : Collections.min(firstUnfinishedEnds);
  }

  long findFirstUnfinishedEnd(OperatorPlan operator) {
    return firstUnfinishedEnds.get(operator.index());
  }

  private static long findFirstUnfinishedEnd(
      OperatorPlan operator, List<TimeRanges> endsByOperator, TimeRanges lostPanes) {
    WindowSpec window = operator.window();
    TimeRanges finishedEnds = endsByOperator.get(operator.index());
    long startMillis =
        window.getFirstPaneStart(WindowEnds.findFirstAbsentEnd(window, finishedEnds));
    TimeRanges laterLostPanes = lostPanes.subtractRanges(TimeRanges.of(0, startMillis));
    return WindowEnds.findFirstAbsentEnd(
        window, finishedEnds.addRanges(WindowEnds.findOverlappingEnds(window, laterLostPanes)));
  }
}
