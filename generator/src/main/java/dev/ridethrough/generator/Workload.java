package dev.ridethrough.generator;

/**
 * Everything that determines the generated readings. Batch {@code sequence} of each producer covers
 * one interval of event time, and a few of its readings are up to {@link #JITTER_MILLIS} older.
 */
public record Workload(
    Population population,
    RateProfile rateProfile,
    int producerCount,
    long startMillis,
    int batchIntervalMillis,
    LateReadings lateReadings) {
  public static final int JITTER_MILLIS = 100;

  /** Keeps the longest text encoding of a batch below the limit of 64 MiB for a request. */
  private static final int MAX_BATCH_ROW_COUNT = 500_000;

  public Workload {
    if (producerCount < 1 || batchIntervalMillis < 1) {
      throw new IllegalArgumentException(
          "producerCount=%d and batchIntervalMillis=%d must be positive"
              .formatted(producerCount, batchIntervalMillis));
    }
    double peakRowCount = rateProfile.peakRate() * batchIntervalMillis / 1000 / producerCount;
    if (peakRowCount > MAX_BATCH_ROW_COUNT) {
      throw new IllegalArgumentException(
          "a batch would have rowCount=%.0f, above %d; use more producers or a shorter batch interval"
              .formatted(peakRowCount, MAX_BATCH_ROW_COUNT));
    }
  }

  /** Creates a workload without late readings. */
  public Workload(
      Population population,
      RateProfile rateProfile,
      int producerCount,
      long startMillis,
      int batchIntervalMillis) {
    this(
        population,
        rateProfile,
        producerCount,
        startMillis,
        batchIntervalMillis,
        LateReadings.NONE);
  }

  /** Returns by how much a reading's time can precede its batch's interval. */
  public long getMaxDelayMillis() {
    return Math.max(JITTER_MILLIS, lateReadings.maxDelayMillis());
  }

  /** Returns the start of the batch's interval, which is the end of the previous batch's. */
  public long getIntervalStartMillis(long sequence) {
    return startMillis + sequence * batchIntervalMillis;
  }

  /**
   * Returns a lower bound on the event times of this batch and all later ones, late readings apart.
   */
  public long getEarliestTimeMillis(long sequence) {
    return Math.max(startMillis, getIntervalStartMillis(sequence) - JITTER_MILLIS);
  }

  /**
   * Returns the number of batches of a producer whose interval starts before {@code timeMillis}.
   */
  public long countBatchesBefore(long timeMillis) {
    return Math.max(0, Math.ceilDiv(timeMillis - startMillis, batchIntervalMillis));
  }
}
