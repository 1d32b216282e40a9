package dev.ridethrough.gateway.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a batch.
 *
 * @param contentHash a hash of the body
 * @param batchId equal for all attempts at the batch; null if attempts are not deduplicated
 * @param sourceAdvance null unless the batch is from the Kafka source
 */
public record BatchRequest(
    @Nullable ProducerHeaders producer,
    long contentHash,
    @Nullable Long batchId,
    @Nullable SourceAdvance sourceAdvance) {
  /** Derives the batch ID from the producer, its sequence and the content, if it has all three. */
  public BatchRequest(@Nullable ProducerHeaders producer, long contentHash) {
    this(producer, contentHash, computeBatchId(producer, contentHash), null);
  }

  private static @Nullable Long computeBatchId(
      @Nullable ProducerHeaders producer, long contentHash) {
    if (producer == null || producer.sequence() == null) {
      return null;
    }
    long producerHash = Hashing.xxh3_64().hashCharsToLong(producer.id());
    return Hashing.xxh3_64().hashLongLongLongToLong(producerHash, producer.sequence(), contentHash);
  }
}
