package dev.ridethrough.cli.demo;

import java.time.Instant;
import java.util.Locale;

/**
 * Makes bounded results visible at the demo's size, where unlimited replay would finish before the
 * window closes.
 */
record RackLossScenario(long readingsPerSecond) {
  static final String BOUNDED_QUERY = "district_top20_30s";

  private static final long WINDOW_MILLIS = 30_000;
  private static final long KILL_LEAD_MILLIS = 2_000;

  /** Longer than a pane, so that the first window has sealed input to back up. */
  private static final long MIN_INPUT_MILLIS = 15_000;

  /** Each of two workers replays a sixth of 20 s of input, which then takes about 13 s. */
  private static final int INPUT_TO_REPLAY_RATIO = 4;

  /** Shortens the 5-minute windows of the Gridwell job to 30 s, and limits replay. */
  String adaptJobFile(String jobText) {
    return jobText
            .replace("INTERVAL '5' MINUTE", "INTERVAL '30' SECOND")
            .replace("5-minute", "30-second")
            .replace("_5m:", "_30s:")
        + "replay: {max_records_per_second: "
        + getReplayLimit()
        + "}\n";
  }

  String describeChanges() {
    return String.format(
        Locale.ROOT,
        "At this size, replay would finish before a window closes, and every result would be"
            + " exact.%nTo show bounds, the demo limits replay to %,d readings/s for each worker,"
            + " shortens the%n5-minute windows to 30 s, and kills the first rack 2 s before one"
            + " ends.",
        getReplayLimit());
  }

  static Instant computeFirstKillTime(Instant inputStart) {
    long minEndMillis = inputStart.toEpochMilli() + MIN_INPUT_MILLIS + KILL_LEAD_MILLIS;
    return Instant.ofEpochMilli(
        Math.ceilDiv(minEndMillis, WINDOW_MILLIS) * WINDOW_MILLIS - KILL_LEAD_MILLIS);
  }

  private long getReplayLimit() {
    return Math.ceilDiv(readingsPerSecond, INPUT_TO_REPLAY_RATIO);
  }
}
