package dev.ridethrough.core.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operator instance: its backup policy, the inputs behind it, its cost, and what the loss of
 * its rack would cause now.
 *
 * @param name the same in every partition
 * @param queries the names of the queries that read this operator
 */
public record OperatorStatus(
    String name, List<String> queries, Policy policy, Inputs inputs, Cost cost, Risk ifRackFails) {
  /**
   * The current decision.
   *
   * @param frequency {@code never}, {@code every_pane}, {@code near_window_end} or {@code fixed}
   * @param intervalMillis the planned time between the last backup and the next, if one is planned
   * @param completeness {@code exact}, {@code rounded} or {@code heavy_keys}
   * @param relativeError the error that a backup may add to a result
   */
  public record Policy(
      String frequency, @Nullable Long intervalMillis, String completeness, double relativeError) {}

  /**
   * The measurements behind the decision.
   *
   * @param rateRatio input rows for each state entry in one pane
   * @param mergeLevels the number of mergers downstream
   * @param windowPhase the elapsed fraction of the window
   * @param replayRowsPerSecond this partition's share of its standby's replay speed
   */
  public record Inputs(
      double inputRowsPerSecond,
      double rateRatio,
      long keyCount,
      int mergeLevels,
      int fanIn,
      double relativeErrorBudget,
      double windowPhase,
      double replayRowsPerSecond) {}

  /** Totals since this worker became the primary. */
  public record Cost(long backupCount, long backupBytes, double cpuSeconds) {}

  /** The expected delay of the next result after its window's end, and its expected error. */
  public record Risk(long delayMillis, double relativeError) {}
}
