package dev.ridethrough.cli.load;

import dev.ridethrough.client.ClientException;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.gateway.deduplication.RegisteredLoads;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import java.net.HttpURLConnection;
import java.util.Arrays;
import java.util.Base64;

/**
 * Selects the producer ID, and with it the {@link BatchSize}, of a load without a progress file.
 */
record ProducerIdSelector(RidethroughClient client, String job) {
  /** Continues a load that the job knows. A new one gets the largest size that reaches it. */
  String selectProducerId(PreparedInput input, RidethroughClient probeClient) {
    String regularId = StoredLoad.PRODUCER_PREFIX + input.getIdentity().contentId();
    if (input.getTextByteCount() < BatchSize.SMALL.getByteCount()) {
      return regularId;
    }
    RegisteredLoads loads = LoadRegistrar.fetchLoads(client, job);
    for (BatchSize size : BatchSize.values()) {
      String producerId = size.formatProducerId(regularId);
      if (loads.listProducerIds().contains(producerId)
          || fetchStoredLoad(producerId).computeEndSequence() > 0) {
        return producerId;
      }
    }
    long bodyBytes =
        Math.min(input.getTextByteCount(), BatchSize.REGULAR.getByteCount())
            + BatchSize.SMALL.getByteCount() / 4;
    return !input.hasOversizedBatches() && acceptsBody(probeClient, (int) bodyBytes)
        ? regularId
        : BatchSize.SMALL.formatProducerId(regularId);
  }

  StoredLoad fetchStoredLoad(String producerId) {
    return StoredLoad.decodeLoad(
        Base64.getDecoder().decode(client.getStoredLoad(job, producerId).path("load").asString()));
  }

  /**
   * Sends blank lines, which are no records. A proxy may also close the connection to refuse. A
   * full job refuses until the retry timeout, and small batches are then safe.
   */
  private boolean acceptsBody(RidethroughClient probeClient, int byteCount) {
    byte[] body = new byte[byteCount];
    Arrays.fill(body, (byte) '\n');
    try {
      return probeClient
          .sendAnonymousBatch(job, InputFormat.NDJSON.getMediaType(), body)
          .isPresent();
    } catch (ClientException cause) {
      if (cause.getStatusCode().isPresent()
          && cause.getStatusCode().orElseThrow() != HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
        throw cause;
      }
      return false;
    }
  }
}
