package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * The windows of a job that had a durable exact result at one control offset.
 *
 * @param endsByOperator the finished window ends, by operator index
 */
public record FinishedWindows(List<OperatorPlan> operators, List<TimeRanges> endsByOperator) {
  public static FinishedWindows fromJob(JobState job, List<OperatorPlan> operators) {
    return new FinishedWindows(
        operators, operators.stream().map(operator -> operator.getFinishedEnds(job)).toList());
  }

  public TimeRanges getEnds(int operatorIndex) {
    return endsByOperator.get(operatorIndex);
  }

  /** Returns the earliest end of any unfinished window. */
  public long findFirstUnfinishedEndMillis() {
    return operators.stream().mapToLong(this::findFirstUnfinishedEnd).min().orElseThrow();
  }

  /** Returns the earliest start of any unfinished window. No result needs earlier input. */
  public long findFirstUnfinishedStartMillis() {
    return operators.stream()
        .mapToLong(operator -> findFirstUnfinishedEnd(operator) - operator.window().sizeMillis())
        .min()
        .orElseThrow();
  }

  long findFirstUnfinishedEnd(OperatorPlan operator) {
    return WindowEnds.findFirstAbsentEnd(operator.window(), getEnds(operator.index()));
  }
}
