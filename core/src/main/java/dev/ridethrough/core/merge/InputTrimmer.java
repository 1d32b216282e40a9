package dev.ridethrough.core.merge;

import dev.ridethrough.core.cluster.JobState;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.function.Consumer;

/** Trims a job's input up to the start of its oldest window without a durable exact result. */
final class InputTrimmer {
  private static final long INTERVAL_MILLIS = 2_000;

  /** A stale broker may trim too little without an error, and a full log advances no floor. */
  private static final long REPEAT_INTERVAL_MILLIS = 30_000;

  private final NodeEnvironment environment;
  private long trimmedTimeMillis;
  private long nextRepeatMillis = Long.MIN_VALUE;
  private long nextTrimMillis = Long.MIN_VALUE;

  InputTrimmer(NodeEnvironment environment) {
    this.environment = environment;
  }

  void trimInput(JobState job) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextTrimMillis) {
      return;
    }
    nextTrimMillis = nowMillis + INTERVAL_MILLIS;
    long floorMillis = findFloorMillis(job);
    if (floorMillis <= 0 || (floorMillis <= trimmedTimeMillis && nowMillis < nextRepeatMillis)) {
      return;
    }
    nextRepeatMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    trimmedTimeMillis = floorMillis;
    Log log = environment.log();
    Consumer<Exception> failureHandler = _ -> trimmedTimeMillis = 0;
    for (int index = 0; index < job.getPlan().layout().logPartitionCount(); index++) {
      LogPartition partition = Topics.getInput(job.getId(), index);
      log.findOffset(
          partition,
          floorMillis,
          Callback.of(
              offset -> log.trimBefore(partition, offset, Callback.of(_ -> {}, failureHandler)),
              failureHandler));
    }
  }

  private static long findFloorMillis(JobState job) {
    long floorMillis = Long.MAX_VALUE;
    for (int queryIndex = 0; queryIndex < job.getPlan().queries().size(); queryIndex++) {
      WindowSpec window = job.getPlan().queries().get(queryIndex).window();
      long endMillis = WindowEnds.findFirstAbsentEnd(window, job.getFinishedEnds(queryIndex));
      floorMillis = Math.min(floorMillis, endMillis - window.sizeMillis());
    }
    return floorMillis;
  }
}
