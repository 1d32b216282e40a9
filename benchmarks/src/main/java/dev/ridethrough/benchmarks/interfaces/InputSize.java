package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.Workload;

/**
 * The readings of one case. Each interval of event time has {@code batchesPerInterval} batches.
 *
 * @param spanMillis the event time that the checked windows cover
 */
record InputSize(
    Population population,
    int rowsPerBatch,
    int batchesPerInterval,
    int intervalMillis,
    long spanMillis) {
  static final Population FULL_POPULATION =
      new Population(1, 9_000_000, 6_000, 200, ReadingSchema.INTEGER_IDS, 15);
  static final Population SMALL_POPULATION =
      new Population(1, 1_000, 20, 4, ReadingSchema.INTEGER_IDS, 15);

  /** About 20,000 readings. */
  static final InputSize SMALL = ofBatches(SMALL_POPULATION, 100, 1);

  /** Returns 20 s of event time, in intervals of 100 ms. */
  static InputSize ofBatches(Population population, int rowsPerBatch, int batchesPerInterval) {
    return new InputSize(population, rowsPerBatch, batchesPerInterval, 100, 20_000);
  }

  Workload createWorkload(long startMillis) {
    RateProfile rate =
        RateProfile.ofConstantRate(1000.0 * rowsPerBatch * batchesPerInterval / intervalMillis);
    return new Workload(population, rate, batchesPerInterval, startMillis, intervalMillis);
  }
}
