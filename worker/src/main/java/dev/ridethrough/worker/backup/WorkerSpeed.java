package dev.ridethrough.worker.backup;

import dev.ridethrough.core.node.Clock;

/** One worker's measured speed and load, from which it estimates how fast a standby recovers. */
public final class WorkerSpeed {
  private static final long SAMPLE_NANOS = 1_000_000_000;

  /** The weight that earlier measurements keep after each sample. */
  private static final double DECAY = 0.9;

  /** Priors, which stand in until measurements outweigh them. */
  private static final double PRIOR_ROW_COUNT = 200_000;

  private static final double PRIOR_NANOS_PER_ROW = 50;
  private static final double PRIOR_FETCH_BYTES = 32e6;
  private static final double PRIOR_SECONDS_PER_FETCH = 0.01;

  private final Clock clock;
  private double rowCount;
  private double aggregationNanos;
  private double fetchedBytes = PRIOR_FETCH_BYTES;
  private final double priorFetchSecondsPerByte;
  private double fetchSeconds;
  private double liveNanos;
  private double elapsedNanos = SAMPLE_NANOS;
  private long sampleStartNanos;
  private long sampleBusyNanos;
  private double busyFraction;

  public WorkerSpeed(Clock clock, int fetchLimitBytes) {
    this.clock = clock;
    fetchSeconds = PRIOR_FETCH_BYTES / fetchLimitBytes * PRIOR_SECONDS_PER_FETCH;
    priorFetchSecondsPerByte = getFetchSecondsPerByte();
    sampleStartNanos = clock.getNanos();
  }

  /** Records the time spent on aggregating rows and sealing their panes. */
  public void recordAggregation(long aggregatedRows, long nanos, boolean live) {
    rowCount += aggregatedRows;
    aggregationNanos += nanos;
    liveNanos += live ? nanos : 0;
  }

  /** Records one step of the event loop, whatever its work was. */
  public void recordStep(long nanos) {
    sampleBusyNanos += nanos;
    long sampleNanos = clock.getNanos() - sampleStartNanos;
    if (sampleNanos >= SAMPLE_NANOS) {
      sampleStartNanos += sampleNanos;
      busyFraction = (busyFraction + Math.min(1, (double) sampleBusyNanos / sampleNanos)) / 2;
      sampleBusyNanos = 0;
      rowCount *= DECAY;
      aggregationNanos *= DECAY;
      liveNanos *= DECAY;
      elapsedNanos = (elapsedNanos + sampleNanos) * DECAY;
    }
  }

  /**
   * Records that an unthrottled replay read {@code byteCount} and waited {@code nanos} for them.
   */
  public void recordFetch(long byteCount, long nanos) {
    fetchedBytes = fetchedBytes / 2 + byteCount;
    fetchSeconds = fetchSeconds / 2 + nanos / 1e9;
  }

  double getSecondsPerRow() {
    return (aggregationNanos + PRIOR_ROW_COUNT * PRIOR_NANOS_PER_ROW)
        / (rowCount + PRIOR_ROW_COUNT)
        / 1e9;
  }

  double getFetchSecondsPerByte() {
    return fetchSeconds / fetchedBytes;
  }

  double getPriorFetchSecondsPerByte() {
    return priorFetchSecondsPerByte;
  }

  /** Returns the fraction of the last few seconds in which the event loop was not idle. */
  public double getBusyFraction() {
    return busyFraction;
  }

  /** Returns the fraction of time that live input takes. */
  public double getLiveUtilization() {
    return Math.min(1, liveNanos / elapsedNanos);
  }
}
