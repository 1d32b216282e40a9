package dev.ridethrough.benchmarks.flink;

import static dev.ridethrough.benchmarks.flink.ComparisonOptions.PANE_MILLIS;
import static dev.ridethrough.benchmarks.flink.ComparisonOptions.WATERMARK_DELAY_MILLIS;

import dev.ridethrough.verification.run.Testbed;

/** A live run in which a worker is killed just before a whole long window closes. */
record LossSchedule(long startMillis, long lossWindowEndMillis) {
  static LossSchedule chooseSchedule(ComparisonOptions options) {
    long startMillis = Testbed.getNextStartMillis();
    long minDurationMillis =
        Math.max(options.warmUp.toMillis() + PANE_MILLIS, options.liveLongWindow.toMillis());
    return new LossSchedule(
        startMillis, options.getLiveShape().findLongWindowEnd(startMillis + minDurationMillis));
  }

  long getKillMillis() {
    return lossWindowEndMillis + WATERMARK_DELAY_MILLIS - 20;
  }

  /** Returns the end of the last window before the loss. */
  long getNormalWindowEndMillis() {
    return lossWindowEndMillis - PANE_MILLIS;
  }

  long getLastWindowEndMillis() {
    return lossWindowEndMillis + PANE_MILLIS;
  }

  /** Returns a time at which the readings have moved the watermark past the last window. */
  long getLoadEndMillis() {
    return getLastWindowEndMillis() + 2 * WATERMARK_DELAY_MILLIS;
  }
}
