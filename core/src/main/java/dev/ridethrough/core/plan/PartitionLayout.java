package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a job is divided. A partition is the unit of ownership. Consecutive partitions share one log
 * partition, because the log's cost follows the number of appends.
 *
 * @param mergeFanIn the most inputs that one merger takes
 * @param version the number of updates that have changed the counts. The partials of one window
 *     must all come from one version.
 * @param groupSize the partitions for each one of the previous version, which share a log partition
 *     so that both versions can read the log; null in version 0
 */
public record PartitionLayout(
    int partitionCount,
    int logPartitionCount,
    int mergeFanIn,
    Integer version,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer groupSize) {
  /** A plan before format version 4 has no layout version. */
  public PartitionLayout {
    version = Objects.requireNonNullElse(version, 0);
  }

  /** Creates the layout of a submission. */
  public PartitionLayout(int partitionCount, int logPartitionCount, int mergeFanIn) {
    this(partitionCount, logPartitionCount, mergeFanIn, 0, null);
  }

  /** Returns the next version. Neither count may be lower, and the first must be a multiple. */
  public PartitionLayout createSuccessor(int newPartitionCount, int newLogPartitionCount) {
    if (newPartitionCount % partitionCount != 0
        || newLogPartitionCount < logPartitionCount
        || newLogPartitionCount > partitionCount) {
      throw new IllegalArgumentException(
          "partitionCount=%d and logPartitionCount=%d cannot follow %s"
              .formatted(newPartitionCount, newLogPartitionCount, this));
    }
    return new PartitionLayout(
        newPartitionCount,
        newLogPartitionCount,
        mergeFanIn,
        version + 1,
        newPartitionCount / partitionCount);
  }

  /**
   * Returns the first of its partitions with keys of {@code partition} in the layout {@code other}.
   */
  public int mapPartition(PartitionLayout other, int partition) {
    return (int) ((long) partition * partitionCount / other.partitionCount);
  }

  public int getLogPartition(int partition) {
    int size = groupSize == null ? 1 : groupSize;
    return (int) ((long) (partition - partition % size) * logPartitionCount / partitionCount);
  }

  /**
   * Returns the first partition of {@code logPartition}, which may be {@code logPartitionCount}.
   */
  public int getFirstPartition(int logPartition) {
    int size = groupSize == null ? 1 : groupSize;
    return size
        * (int) Math.ceilDiv((long) logPartition * (partitionCount / size), logPartitionCount);
  }
}
