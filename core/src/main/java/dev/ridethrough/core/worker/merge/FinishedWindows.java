package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * The windows of a job that had a durable exact result at one control offset.
 *
 * @param endsByOperator the finished window ends, by operator index
 * @param lostPanes panes whose windows cannot finish, so that later windows must not wait for them
 */
public record FinishedWindows(
    List<OperatorPlan> operators, List<TimeRanges> endsByOperator, TimeRanges lostPanes) {
  public static FinishedWindows fromJob(JobState job, List<OperatorPlan> operators) {
    return new FinishedWindows(
        operators,
        operators.stream().map(operator -> operator.getFinishedEnds(job)).toList(),
        job.findLostPanes());
  }

  public TimeRanges getEnds(int operatorIndex) {
    return endsByOperator.get(operatorIndex);
  }

  /** Returns the earliest end of any unfinished window without a lost pane. */
  public long findFirstUnfinishedEndMillis() {
    return operators.stream().mapToLong(this::findFirstUnfinishedEnd).min().orElseThrow();
  }

  long findFirstUnfinishedEnd(OperatorPlan operator) {
    return WindowEnds.findFirstAbsentEnd(
        operator.window(),
        getEnds(operator.index())
            .addRanges(WindowEnds.findOverlappingEnds(operator.window(), lostPanes)));
  }
}
