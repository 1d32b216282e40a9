package dev.ridethrough.gateway.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a batch.
 *
 * @param contentHash a hash of the body
 * @param batchId equal for all attempts at the batch; null if attempts are not deduplicated
 * @param sourceAdvance null unless the batch is from the Kafka source
 * @param partialBatchId the ID that a batch without one gets if it is accepted only in part
 */
public record BatchRequest(
    @Nullable ProducerHeaders producer,
    long contentHash,
    @Nullable Long batchId,
    @Nullable SourceAdvance sourceAdvance,
    @Nullable Long partialBatchId) {
  /** Stands for the missing sequence in {@code partialBatchId}. No producer may send it. */
  private static final long NO_SEQUENCE = -1;

  public BatchRequest(
      @Nullable ProducerHeaders producer,
      long contentHash,
      @Nullable Long batchId,
      @Nullable SourceAdvance sourceAdvance) {
    this(producer, contentHash, batchId, sourceAdvance, null);
  }

  /** Derives the batch ID from the producer, its sequence and the content, if it has all three. */
  public BatchRequest(@Nullable ProducerHeaders producer, long contentHash) {
    this(producer, contentHash, computeBatchId(producer, contentHash), null);
  }

  /**
   * Returns a request that is identified by its body if it has no sequence and is accepted only in
   * part. That response has an error status, so generic HTTP agents send the body again.
   */
  public BatchRequest deduplicatePartialAcceptance() {
    String producerId = producer == null ? "" : producer.id();
    return batchId != null
        ? this
        : new BatchRequest(
            producer, contentHash, null, null, hashIdentity(producerId, NO_SEQUENCE, contentHash));
  }

  /** Returns this request with {@code partialBatchId} as its ID. */
  public BatchRequest usePartialBatchId() {
    return new BatchRequest(producer, contentHash, partialBatchId, null, partialBatchId);
  }

  /** Returns whether a retry of this batch cannot be told from another batch with an equal body. */
  public boolean isIdentifiedByBody() {
    return partialBatchId != null && partialBatchId.equals(batchId);
  }

  private static @Nullable Long computeBatchId(
      @Nullable ProducerHeaders producer, long contentHash) {
    return producer == null || producer.sequence() == null
        ? null
        : hashIdentity(producer.id(), producer.sequence(), contentHash);
  }

  private static long hashIdentity(String producerId, long sequence, long contentHash) {
    long producerHash = Hashing.xxh3_64().hashCharsToLong(producerId);
    return Hashing.xxh3_64().hashLongLongLongToLong(producerHash, sequence, contentHash);
  }
}
