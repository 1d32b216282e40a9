package dev.ridethrough.runtime.api.view;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.gateway.ledger.ClosedInput;
import org.jspecify.annotations.Nullable;

/**
 * A worker's report of one partition.
 *
 * @param lagMillis null until this gateway has read the job's ledger
 */
public record PartitionReportView(@JsonUnwrapped PartitionStatus status, @Nullable Long lagMillis) {
  /** {@code input} is null until this gateway has read the job's ledger. */
  public static PartitionReportView fromStatus(
      PartitionStatus status, @Nullable ClosedInput input) {
    return new PartitionReportView(
        status, input == null ? null : computeLagMillis(input, status.sealedTimeMillis()));
  }

  /**
   * Returns the age of the oldest close after {@code reportedTimeMillis}, which is a seal's time.
   */
  static long computeLagMillis(ClosedInput input, long reportedTimeMillis) {
    long sealedTimeMillis = Math.max(0, reportedTimeMillis);
    return sealedTimeMillis >= input.closedTimeMillis()
        ? 0
        : Math.max(0, System.currentTimeMillis() - input.getClosedAtMillis(sealedTimeMillis + 1));
  }
}
