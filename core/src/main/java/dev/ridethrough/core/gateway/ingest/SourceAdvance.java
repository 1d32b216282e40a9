package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that follow a batch of a Kafka source. The ledger applies them together with the
 * batch's commit, and only if every previous version is current. So any number of gateways may read
 * a partition, and each message is counted once.
 *
 * @param gap describes messages that the topic lost before they were read
 */
public record SourceAdvance(String topicId, @Nullable String gap, List<Step> steps) {
  /** Replaces the checkpoint of one partition. */
  public record Step(int partitionIndex, long previousVersion, SourceCheckpoint next) {}

  /** Another reader has advanced a partition first, so nothing of the batch is counted. */
  public static final class ConflictException extends RuntimeException {
    ConflictException() {
      super("the source's checkpoints have changed since the batch was read");
    }
  }

  static SourceAdvance readFrom(ByteReader reader) {
    return new SourceAdvance(
        reader.readString(),
        reader.readOptional(reader::readString),
        reader.readList(
            () ->
                new Step(
                    reader.readVarInt(), reader.readLong(), SourceCheckpoint.readFrom(reader))));
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(topicId).writeOptional(gap, writer::writeString);
    writer.writeList(
        steps,
        step ->
            step.next.writeTo(
                writer.writeVarLong(step.partitionIndex).writeLong(step.previousVersion)));
  }
}
