package dev.ridethrough.core.plan;

import java.util.Objects;

/**
 * How a job is divided. A partition is the unit of ownership. Consecutive partitions share one log
 * partition, because the log's cost follows the number of appends.
 *
 * @param mergeFanIn the most inputs that one merger takes
 * @param version the number of updates that have changed the counts. The partials of one window
 *     must all come from one version.
 */
public record PartitionLayout(
    int partitionCount, int logPartitionCount, int mergeFanIn, Integer version) {
  /** A plan before format version 4 has no layout version. */
  public PartitionLayout {
    version = Objects.requireNonNullElse(version, 0);
  }

  /** Creates the layout of a submission. */
  public PartitionLayout(int partitionCount, int logPartitionCount, int mergeFanIn) {
    this(partitionCount, logPartitionCount, mergeFanIn, 0);
  }

  public int getLogPartition(int partition) {
    return (int) ((long) partition * logPartitionCount / partitionCount);
  }

  /**
   * Returns the first partition of {@code logPartition}, which may be {@code logPartitionCount}.
   */
  public int getFirstPartition(int logPartition) {
    return (int) Math.ceilDiv((long) logPartition * partitionCount, logPartitionCount);
  }
}
