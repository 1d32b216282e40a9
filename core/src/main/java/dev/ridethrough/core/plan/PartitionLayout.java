package dev.ridethrough.core.plan;

/**
 * How a job is divided. A partition is the unit of ownership. Consecutive partitions share one log
 * partition, because the log's cost follows the number of appends.
 *
 * @param mergeFanIn the most inputs that one merger takes
 */
public record PartitionLayout(int partitionCount, int logPartitionCount, int mergeFanIn) {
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
