package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where the time went between the start of a live job's restore and its catching up. */
final class TakeoverTimeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverTimeline.class);

  private final Clock clock;
  private boolean isRecording;
  private long startNanos;
  private long restoreNanos;
  private long readNanos;
  private long rowCount;

  TakeoverTimeline(Clock clock) {
    this.clock = clock;
  }

  void recordRestore(long stepStartNanos) {
    if (!isRecording) {
      isRecording = true;
      startNanos = stepStartNanos;
      restoreNanos = 0;
      readNanos = 0;
      rowCount = 0;
    }
    restoreNanos += clock.getNanos() - stepStartNanos;
  }

  /** Records live input and seals, including those of the worker's earlier partitions. */
  void recordRead(long stepRowCount, long stepNanos) {
    rowCount += stepRowCount;
    readNanos += stepNanos;
  }

  void logIfComplete(String jobName, BooleanSupplier isComplete) {
    if (isRecording && isComplete.getAsBoolean()) {
      isRecording = false;
      LOGGER.info(
          "Caught up with job={} in elapsedMillis={}: restoreMillis={} readMillis={} rowCount={}",
          jobName,
          (clock.getNanos() - startNanos) / 1_000_000,
          restoreNanos / 1_000_000,
          readNanos / 1_000_000,
          rowCount);
    }
  }
}
