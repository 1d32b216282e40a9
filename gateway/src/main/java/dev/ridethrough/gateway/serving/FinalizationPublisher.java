package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Marks results as final once the control topic shows that no revision follows them. Every gateway
 * does this, and the index ignores the repeats.
 */
final class FinalizationPublisher {
  private static final long INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final JobResults job;
  private long nextAppendMillis = Long.MIN_VALUE;

  FinalizationPublisher(Clock clock, JobResults job) {
    this.clock = clock;
    this.job = job;
  }

  void publishFinalWindows(List<TimeRanges> finalEnds) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis < nextAppendMillis) {
      return;
    }
    List<TimeRanges> newEnds =
        IntStream.range(0, finalEnds.size())
            .mapToObj(
                index -> finalEnds.get(index).subtractRanges(job.getQuery(index).getFinalEnds()))
            .toList();
    if (newEnds.stream().noneMatch(TimeRanges::hasAny)) {
      return;
    }
    nextAppendMillis = nowMillis + INTERVAL_MILLIS;
    job.appendRecord(
        ResultRecordCodec.encodeFinalization(WindowEnds.limitToOneRecord(newEnds)),
        Log.AppendMode.BATCHED,
        Callback.ignoreOutcome());
  }
}
