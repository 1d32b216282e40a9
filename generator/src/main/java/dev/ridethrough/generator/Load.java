package dev.ridethrough.generator;

import java.util.concurrent.CompletableFuture;

/** The producers of a workload. */
public interface Load extends AutoCloseable {
  /**
   * Ends the load with the batch whose interval reaches {@code endMillis}, which must be unsent.
   */
  void setEndTime(long endMillis);

  /** Starts sending. The future completes after the last answer, or with the first failure. */
  CompletableFuture<Void> startProducers();

  @Override
  void close();
}
