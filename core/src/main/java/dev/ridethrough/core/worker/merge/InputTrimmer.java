package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.function.Consumer;

/**
 * Trims a job's input up to the start of its oldest window without a durable exact result. A live
 * job is trimmed gradually, because brokers that delete a whole window at once stall for seconds.
 */
final class InputTrimmer {
  private static final long INTERVAL_MILLIS = 1_000;

  /** The event time that one step trims in a live job, so that trimming outpaces the input. */
  private static final long STEP_MILLIS = 2 * INTERVAL_MILLIS;

  /** A stale broker may trim too little without an error, and a full log advances no floor. */
  private static final long REPEAT_INTERVAL_MILLIS = 30_000;

  private final NodeEnvironment environment;
  private long trimmedTimeMillis;
  private long nextRepeatMillis = Long.MIN_VALUE;
  private long nextTrimMillis = Long.MIN_VALUE;

  InputTrimmer(NodeEnvironment environment) {
    this.environment = environment;
  }

  void trimInput(JobState job, FinishedWindows finished) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextTrimMillis) {
      return;
    }
    nextTrimMillis = nowMillis + INTERVAL_MILLIS;
    long floorMillis = finished.findFirstUnfinishedStartMillis();
    if (floorMillis <= 0 || (floorMillis <= trimmedTimeMillis && nowMillis < nextRepeatMillis)) {
      return;
    }
    nextRepeatMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    long targetMillis = job.isLive() ? chooseLiveTarget(job, floorMillis) : floorMillis;
    trimmedTimeMillis = targetMillis;
    Log log = environment.log();
    Consumer<Exception> failureHandler = _ -> nextRepeatMillis = Long.MIN_VALUE;
    for (int index = 0; index < job.getPlan().layout().logPartitionCount(); index++) {
      LogPartition partition = Topics.getInput(job.getId(), index);
      log.findOffset(
          partition,
          targetMillis,
          Callback.of(
              offset -> log.trimBefore(partition, offset, Callback.of(_ -> {}, failureHandler)),
              failureHandler));
    }
  }

  /** Stays at most the longest window behind the floor, as a job's earlier past may span years. */
  private long chooseLiveTarget(JobState job, long floorMillis) {
    long oldestMillis = floorMillis - job.getPlan().getLongestWindowMillis();
    return Math.min(floorMillis, Math.max(trimmedTimeMillis, oldestMillis) + STEP_MILLIS);
  }
}
