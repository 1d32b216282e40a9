package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.control.LogCapacity;

/**
 * When an operator is checkpointed. All sizes are one partition's. Users cannot change it; tests
 * scale it down to their short windows.
 *
 * @param minSpanMillis an operator that needs its input for at most this long gets no checkpoints,
 *     unless that input would exceed {@code max_log_size}
 * @param minJobInputBytes the log of all partitions that is worth a checkpoint, however small
 * @param inputRatio a checkpoint is due after this many times its size of input
 * @param maxIntervalMillis after this long, which bounds replay, {@code minInputRatio} suffices
 * @param minInputRatio also applies once the input nears {@code max_log_size}
 * @param partBytes the heap of the closed slices that one object holds
 */
public record CheckpointPolicy(
    long minSpanMillis,
    long minJobInputBytes,
    int inputRatio,
    long maxIntervalMillis,
    int minInputRatio,
    long partBytes) {

  public static final CheckpointPolicy DEFAULT =
      new CheckpointPolicy(LogCapacity.CHECKPOINT_SPAN_MILLIS, 256 << 20, 80, 300_000, 4, 1 << 20);

  /**
   * The log holds two intervals, and up to as many again for partitions with little input. Two
   * staggered intervals must stay below {@link #FILLING_LOG_SHARE}.
   */
  private static final int MIN_INTERVALS_PER_LOG = 12;

  private static final double FILLING_LOG_SHARE = 0.25;

  /**
   * What one operator in one partition has seen since its last checkpoint.
   *
   * @param inputBytes the partition's share of the log, or the mean share if that is larger
   * @param retainedBytes likewise since the checkpoint before, which is what the log holds
   * @param stateBytes the expected size of what a checkpoint would write again
   * @param maxLogBytes the partition's share of {@code max_log_size}
   * @param holdsLog false if other operators need much older input, so that none would be trimmed
   */
  record Inputs(
      long inputBytes,
      long retainedBytes,
      long stateBytes,
      long elapsedMillis,
      long maxLogBytes,
      int partitionCount,
      boolean holdsLog) {}

  /**
   * Returns whether one long interval, as after an outage, needs a checkpoint to release it. A full
   * log may admit no further input that would make one due.
   */
  boolean isLogFilling(Inputs inputs) {
    return inputs.retainedBytes()
        >= Math.max(
            FILLING_LOG_SHARE * inputs.maxLogBytes(), (double) minInputRatio * inputs.stateBytes());
  }

  /** {@code staggerFactor} lengthens the interval, so that partitions are not due together. */
  boolean isDue(Inputs inputs, double staggerFactor) {
    if (isLogFilling(inputs)) {
      return true;
    }

    double inputBytes = inputs.inputBytes() / staggerFactor;
    boolean isUrgent =
        inputs.elapsedMillis() / staggerFactor >= maxIntervalMillis
            || inputBytes * MIN_INTERVALS_PER_LOG >= inputs.maxLogBytes();
    return isUrgent
        ? inputBytes >= (double) minInputRatio * inputs.stateBytes()
        : inputs.holdsLog()
            && inputBytes * inputs.partitionCount() >= minJobInputBytes
            && inputBytes >= (double) inputRatio * inputs.stateBytes();
  }
}
