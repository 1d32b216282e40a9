package dev.ridethrough.worker;

/** A worker's totals over all jobs, including deleted ones. */
final class WorkCounters {
  private long liveRows;
  private long replayRows;
  private long backupBytes;
  private long backupNanos;
  private long checkpointNanos;
  private long busyNanos;
  private long hedgeCount;
  private int protectedPartitionCount;

  void addRows(long rowCount, boolean live) {
    if (live) {
      liveRows += rowCount;
    } else {
      replayRows += rowCount;
    }
  }

  void addBackupCost(long byteCount, long nanos) {
    backupBytes += byteCount;
    backupNanos += nanos;
  }

  void addCheckpointTime(long nanos) {
    checkpointNanos += nanos;
  }

  void addHedges(int partitionCount) {
    hedgeCount += partitionCount;
  }

  /** {@code count} is negative for a decrease. */
  void addProtectedPartitions(int count) {
    protectedPartitionCount += count;
  }

  void addBusyTime(long nanos) {
    busyNanos += nanos;
  }

  WorkerMetrics createMetrics(int partitionCount, long stateBytes, long standbyBytes) {
    return new WorkerMetrics(
        liveRows,
        replayRows,
        backupBytes,
        backupNanos,
        checkpointNanos,
        busyNanos,
        hedgeCount,
        partitionCount,
        protectedPartitionCount,
        stateBytes,
        standbyBytes);
  }
}
