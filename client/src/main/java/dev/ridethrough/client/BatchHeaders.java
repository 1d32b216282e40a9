package dev.ridethrough.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the headers of each attempt at one batch. Confined to the thread that sends it. */
final class BatchHeaders implements Supplier<Map<String, String>> {
  /** An older watermark belongs to a backfill, whose next batch carries it soon enough. */
  private static final Duration MAX_LIVE_LAG = Duration.ofMinutes(1);

  private final EncodedBatch batch;
  private final Supplier<@Nullable Instant> watermarks;
  private @Nullable Instant firstWatermark;

  BatchHeaders(EncodedBatch batch, Supplier<@Nullable Instant> watermarks) {
    this.batch = batch;
    this.watermarks = watermarks;
  }

  @Override
  public Map<String, String> get() {
    Instant watermark = watermarks.get();
    firstWatermark = firstWatermark == null ? watermark : firstWatermark;
    Map<String, String> headers = ApiRequest.createProducerHeaders(batch.producerId(), watermark);
    headers.put("Producer-Sequence", Long.toString(batch.sequence()));
    headers.put("Content-Type", batch.contentType());
    return headers;
  }

  /**
   * Returns the headers of a heartbeat if the completed batch has held back a live watermark in a
   * later second than its own, and so perhaps a close. The next batch would release that only after
   * its own upload.
   */
  @Nullable Map<String, String> createHeartbeatIfDue() {
    if (firstWatermark == null || firstWatermark.isBefore(Instant.now().minus(MAX_LIVE_LAG))) {
      return null;
    }
    Instant watermark = watermarks.get();
    return watermark != null && watermark.getEpochSecond() > firstWatermark.getEpochSecond()
        ? ApiRequest.createProducerHeaders(batch.producerId(), watermark)
        : null;
  }
}
