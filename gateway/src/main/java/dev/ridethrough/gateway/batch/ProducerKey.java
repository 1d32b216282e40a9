package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a hold. Processes that use one producer ID in turn have separate holds if they name
 * their instances, so a delayed request of one does not affect the next.
 *
 * @param instanceHash a hash of {@code Producer-Instance}; null without that header
 */
public record ProducerKey(String id, @Nullable Long instanceHash) {
  /** Holds all open windows for the refused anonymous requests whose event times are unknown. */
  public static final ProducerKey REFUSED_REQUESTS =
      new ProducerKey("(refused requests without Producer-Id)");

  /** Includes the hold of each anonymous request that a later one has passed, as an instance. */
  public static final ProducerKey OVERTAKEN_REQUESTS =
      new ProducerKey("(slow request without Producer-Id)");

  private static final String REFUSED_BATCH_PREFIX = "(refused batch without Producer-Id, hash ";

  public ProducerKey(String id) {
    this(id, null);
  }

  /** Returns the key of the hold for the retry of one refused anonymous batch. */
  public static ProducerKey fromRefusedBatch(long contentHash) {
    return new ProducerKey(REFUSED_BATCH_PREFIX + Long.toHexString(contentHash) + ")");
  }

  public static ProducerKey fromOvertakenRequest(long requestId) {
    return new ProducerKey(OVERTAKEN_REQUESTS.id, requestId);
  }

  public boolean isOvertakenRequest() {
    return OVERTAKEN_REQUESTS.includesKey(this);
  }

  public boolean isRefusedBatch() {
    return id.startsWith(REFUSED_BATCH_PREFIX);
  }

  public static ProducerKey readFrom(ByteReader reader, int ledgerVersion) {
    return new ProducerKey(reader.readString(), readInstanceHash(reader, ledgerVersion));
  }

  public static @Nullable Long readInstanceHash(ByteReader reader, int ledgerVersion) {
    return ledgerVersion >= 7 ? reader.readOptional(reader::readLong) : null;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    writer.writeString(id).writeOptional(instanceHash, writer::writeLong);
    return writer;
  }

  /** A key without an instance includes every instance of its ID. */
  public boolean includesKey(ProducerKey other) {
    return instanceHash == null ? id.equals(other.id) : equals(other);
  }
}
