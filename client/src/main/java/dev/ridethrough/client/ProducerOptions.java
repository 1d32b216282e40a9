package dev.ridethrough.client;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link Producer}. The setters return this object. */
public final class ProducerOptions {
  static final int MAX_BATCH_BYTES = 32 << 20;

  final String job;
  final Consumer<RejectedRecord> rejectionListener;
  @Nullable String producerId;
  Duration linger = Duration.ofMillis(50);

  /** With its last record, a batch is below the 1 MiB that nginx accepts by default. */
  int batchBytes = 960 << 10;

  int maxInFlightBatches = 32;

  /**
   * {@code rejectionListener} is called for each rejected record, on several sender threads. It
   * must not call the producer.
   */
  public ProducerOptions(String job, Consumer<RejectedRecord> rejectionListener) {
    this.job = job;
    this.rejectionListener = rejectionListener;
  }

  /** Sets the name in the job's status. Two running producers must not share one. */
  public ProducerOptions setProducerId(String producerId) {
    if (!producerId.matches("[!-~]{1,128}")) {
      throw new IllegalArgumentException(
          "producerId=" + producerId + " is not 1 to 128 printable ASCII characters");
    }
    this.producerId = producerId;
    return this;
  }

  /** Sets the interval at which a batch that is not full is sent. */
  public ProducerOptions setLinger(Duration linger) {
    checkRange("linger in milliseconds", linger.toMillis(), Integer.MAX_VALUE);
    this.linger = linger;
    return this;
  }

  /** Sets the size at which a batch is full. */
  public ProducerOptions setBatchBytes(int batchBytes) {
    checkRange("batchBytes", batchBytes, MAX_BATCH_BYTES);
    this.batchBytes = batchBytes;
    return this;
  }

  /**
   * Sets how many batches may be pending before {@link Producer#sendRecord} blocks. The producer
   * exceeds 4 only while full batches are completed within 1 s.
   */
  public ProducerOptions setMaxInFlightBatches(int maxInFlightBatches) {
    checkRange("maxInFlightBatches", maxInFlightBatches, 256);
    this.maxInFlightBatches = maxInFlightBatches;
    return this;
  }

  static void checkRange(String name, long value, long maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException("%s=%d is not 1 to %d".formatted(name, value, maximum));
    }
  }
}
