package dev.ridethrough.core.control;

import java.util.List;

/**
 * How many partitions of one rack each survivor may take over. The shares are equal, except that no
 * worker gets more than its spare CPU allows while the others have room.
 *
 * @param maxLoadPpm the share of its time, in millionths, that a survivor's live input may take
 */
record TakeoverQuota(int maxPartitionCount, long maxLoadPpm) {
  private static final long TARGET_LOAD_PPM = 800_000;

  /** {@code loadedSurvivors} are those of the {@code survivorCount} that have reported a load. */
  static TakeoverQuota dividePartitions(
      int partitionCount, int survivorCount, List<WorkerLoad> loadedSurvivors) {
    if (survivorCount == 0) {
      return new TakeoverQuota(partitionCount, Long.MAX_VALUE);
    }
    long loadPpm = TARGET_LOAD_PPM;
    while (new TakeoverQuota(partitionCount, loadPpm).sumQuotas(survivorCount, loadedSurvivors)
        < partitionCount) {
      loadPpm += loadPpm / 2;
    }
    int maxCount = Math.ceilDiv(partitionCount, survivorCount);
    while (new TakeoverQuota(maxCount, loadPpm).sumQuotas(survivorCount, loadedSurvivors)
        < partitionCount) {
      maxCount++;
    }
    return new TakeoverQuota(maxCount, loadPpm);
  }

  int getQuota(WorkerLoad worker) {
    return worker.partitionLoadPpm == 0
        ? maxPartitionCount
        : Math.clamp(
            maxLoadPpm / worker.partitionLoadPpm - worker.getTotalPartitionCount(),
            0,
            maxPartitionCount);
  }

  private int sumQuotas(int workerCount, List<WorkerLoad> loadedWorkers) {
    return (workerCount - loadedWorkers.size()) * maxPartitionCount
        + loadedWorkers.stream().mapToInt(this::getQuota).sum();
  }
}
