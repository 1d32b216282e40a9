package dev.ridethrough.sql;

import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;

/** Plans the partitions and log partitions of an updated job. */
final class LayoutUpdate {
  static final long MIN_LOG_PARTITION_BYTES = 2L * Log.MAX_SEGMENT_BYTES;

  private LayoutUpdate() {}

  /** {@code target} has the counts of {@code source}, or else those of {@code current}. */
  static PartitionLayout planLayout(
      DefinitionValue source, PartitionLayout current, JobPlan target) {
    int partitionCount = target.layout().partitionCount();
    int logPartitionCount = target.layout().logPartitionCount();
    if (partitionCount % current.partitionCount() != 0) {
      throw source
          .getChild("partitions")
          .createError(
              "an update can change partitions only to a multiple of the running job's %d, such as %d"
                  .formatted(
                      current.partitionCount(),
                      Math.ceilDiv(partitionCount, current.partitionCount())
                          * current.partitionCount()));
    }
    if (source.findChild("log_partitions").isEmpty()) {
      long maxCount =
          Math.min(
              current.partitionCount(), target.source().maxLogBytes() / MIN_LOG_PARTITION_BYTES);
      logPartitionCount =
          (int)
              Math.min(
                  maxCount, (long) logPartitionCount * (partitionCount / current.partitionCount()));
    } else if (logPartitionCount < current.logPartitionCount()
        || logPartitionCount > current.partitionCount()) {
      throw source
          .getChild("log_partitions")
          .createError(
              "an update can set log_partitions only from the running job's %d up to its %d partitions"
                  .formatted(current.logPartitionCount(), current.partitionCount()));
    }
    return partitionCount == current.partitionCount()
            && logPartitionCount == current.logPartitionCount()
        ? current
        : current.createSuccessor(partitionCount, logPartitionCount);
  }
}
