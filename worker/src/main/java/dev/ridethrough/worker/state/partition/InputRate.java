package dev.ridethrough.worker.state.partition;

/** Estimates one partition's rows per millisecond of event time, from its sealed panes. */
public final class InputRate {
  /** The estimate rises at once and falls with this time constant, which damps the controller. */
  private static final double DECAY_MILLIS = 120_000;

  private static final double MAX_TREND = 4;

  private double rowsPerMilli;
  private double lastSample;
  private double trend = 1;
  private long sampleCount;

  public double getRowsPerMilli() {
    return rowsPerMilli;
  }

  /** Returns the ratio of the last two samples, at least 1. */
  public double getTrend() {
    return trend;
  }

  public long getSampleCount() {
    return sampleCount;
  }

  public void addSample(double sampleRowsPerMilli, long durationMillis) {
    sampleCount++;
    trend = lastSample > 0 ? Math.clamp(sampleRowsPerMilli / lastSample, 1, MAX_TREND) : 1;
    lastSample = sampleRowsPerMilli;
    rowsPerMilli =
        Math.max(sampleRowsPerMilli, rowsPerMilli * StrictMath.exp(-durationMillis / DECAY_MILLIS));
  }
}
