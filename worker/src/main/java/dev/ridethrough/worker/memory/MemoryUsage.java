package dev.ridethrough.worker.memory;

import java.util.LongSummaryStatistics;

/** The sums of one measurement of a job's memory. */
public final class MemoryUsage {
  long maxPartitionBytes;
  long stateBytes;
  long bufferBytes;

  /** Adds partitions, for the largest of which the job reserves room to grow. */
  public void addPartitions(LongSummaryStatistics partitionBytes) {
    maxPartitionBytes = Math.max(maxPartitionBytes, partitionBytes.getMax());
    stateBytes += partitionBytes.getSum();
  }

  /** Adds memory that no {@link BufferLimit} bounds. */
  public void addState(long byteCount) {
    stateBytes += byteCount;
  }

  /** Adds partials that senders or mergers hold. */
  public void addBuffers(long byteCount) {
    bufferBytes += byteCount;
  }
}
