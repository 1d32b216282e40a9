package dev.ridethrough.generator;

import java.net.URI;
import java.util.List;

/**
 * Where and how a workload is sent. None of it changes the readings.
 *
 * @param formats producers take these in turn
 * @param speed event time per unit of wall time while behind the clock; infinity means unpaced
 * @param shardIndex this process runs the producers whose index modulo {@code shardCount} equals
 *     it, so a shardIndex equal to {@code shardCount} runs none
 * @param anonymousCount how many of the last producers send no producer headers. They hold no
 *     window open, never repeat a request, and are delayed so that they race with the closing of
 *     windows.
 * @param unhedgedCount how many of the first producers try another gateway only after a failure or
 *     the request timeout
 */
public record Delivery(
    List<URI> gatewayUrls,
    Credentials credentials,
    String job,
    List<BatchFormat> formats,
    double speed,
    int shardIndex,
    int shardCount,
    int anonymousCount,
    int unhedgedCount) {

  public Delivery {
    if (!(speed > 0) || shardIndex < 0 || shardIndex > shardCount || shardCount < 1) {
      throw new IllegalArgumentException(
          "speed=%s and shardCount=%d must be positive, and shardIndex=%d from 0 to shardCount"
              .formatted(speed, shardCount, shardIndex));
    }
  }

  /** Sends from named producers that hedge. */
  public Delivery(
      List<URI> gatewayUrls,
      Credentials credentials,
      String job,
      List<BatchFormat> formats,
      double speed,
      int shardIndex,
      int shardCount) {
    this(gatewayUrls, credentials, job, formats, speed, shardIndex, shardCount, 0, 0);
  }

  public int countNamedProducers(Workload workload) {
    return workload.producerCount() - anonymousCount;
  }

  public boolean includesProducer(int producerIndex) {
    return producerIndex % shardCount == shardIndex;
  }
}
