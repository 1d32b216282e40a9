package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed offsets that follow a batch of a Kafka source. The ledger applies them together
 * with the batch's commit, and only if every previous version is current. So any number of gateways
 * may read a partition, and each message is counted once.
 *
 * @param gap describes messages that the topic lost before they were read
 * @param clusterId of the Kafka that has the topic; null if unknown, and before format version 4
 * @param rowsEndMillis follows the event times of the batch; stored only with {@code clusterId}
 * @param timestampsEndMillis follows the Kafka timestamps of the batch; stored likewise
 */
public record SourceAdvance(
    String topicId,
    @Nullable String gap,
    List<Step> steps,
    @Nullable String clusterId,
    long rowsEndMillis,
    long timestampsEndMillis) {
  private static final int HAS_GAP_FLAG = 1;
  private static final int HAS_CLUSTER_FLAG = 2;

  public SourceAdvance(String topicId, @Nullable String gap, List<Step> steps) {
    this(topicId, gap, steps, null, 0, 0);
  }

  /** Replaces the committed offset of one partition. */
  public record Step(int partitionIndex, long previousVersion, CommittedSourceOffset next) {}

  /** Another reader has advanced a partition first, so nothing of the batch is counted. */
  public static final class ConflictException extends RuntimeException {
    public ConflictException() {
      super("the source's committed offsets have changed since the batch was read");
    }
  }

  public SourceAdvance withRowsEnd(long endMillis) {
    return clusterId == null
        ? this
        : new SourceAdvance(topicId, gap, steps, clusterId, endMillis, timestampsEndMillis);
  }

  public static SourceAdvance readFrom(ByteReader reader) {
    String topicId = reader.readString();
    int flags = reader.readByte();
    String gap = (flags & HAS_GAP_FLAG) == 0 ? null : reader.readString();
    String clusterId = (flags & HAS_CLUSTER_FLAG) == 0 ? null : reader.readString();
    long rowsEndMillis = clusterId == null ? 0 : reader.readVarLong();
    long timestampsEndMillis = clusterId == null ? 0 : reader.readVarLong();
    List<Step> steps =
        reader.readList(
            () ->
                new Step(
                    reader.readVarInt(),
                    reader.readLong(),
                    CommittedSourceOffset.readFrom(reader)));
    return new SourceAdvance(topicId, gap, steps, clusterId, rowsEndMillis, timestampsEndMillis);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(topicId);
    writer.writeByte((gap == null ? 0 : HAS_GAP_FLAG) | (clusterId == null ? 0 : HAS_CLUSTER_FLAG));
    if (gap != null) {
      writer.writeString(gap);
    }
    if (clusterId != null) {
      writer.writeString(clusterId).writeVarLong(rowsEndMillis).writeVarLong(timestampsEndMillis);
    }
    writer.writeList(
        steps,
        step ->
            step.next.writeTo(
                writer.writeVarLong(step.partitionIndex).writeLong(step.previousVersion)));
  }
}
