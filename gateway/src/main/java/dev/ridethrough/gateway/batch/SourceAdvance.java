package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The committed offsets that follow a batch of a Kafka source. The ledger applies them together
 * with the batch's commit, and only if every previous version is current. So any number of gateways
 * may read a partition, and each message is counted once.
 *
 * @param gap describes messages that the topic lost before they were read
 * @param schemaFingerprints of the schemas that the reader has used and the ledger lacks, by ID
 * @param rowsEndMillis follows the event times of the batch
 */
public record SourceAdvance(
    String topicId,
    @Nullable String gap,
    List<Step> steps,
    Map<String, Long> schemaFingerprints,
    long rowsEndMillis) {
  public SourceAdvance(String topicId, @Nullable String gap, List<Step> steps) {
    this(topicId, gap, steps, Map.of(), 0);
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
    return new SourceAdvance(topicId, gap, steps, schemaFingerprints, endMillis);
  }

  public static SourceAdvance readFrom(ByteReader reader) {
    String topicId = reader.readString();
    String gap = reader.readOptional(reader::readString);
    List<Step> steps =
        reader.readList(
            () ->
                new Step(
                    reader.readVarInt(),
                    reader.readLong(),
                    CommittedSourceOffset.readFrom(reader)));
    return new SourceAdvance(topicId, gap, steps, readFingerprints(reader), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(topicId).writeOptional(gap, writer::writeString);
    writer.writeList(
        steps,
        step ->
            step.next.writeTo(
                writer.writeVarLong(step.partitionIndex).writeLong(step.previousVersion)));
    writeFingerprints(writer, schemaFingerprints);
    writer.writeVarLong(rowsEndMillis);
  }

  public static Map<String, Long> readFingerprints(ByteReader reader) {
    return reader.readList(() -> Map.entry(reader.readString(), reader.readLong())).stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public static void writeFingerprints(ByteWriter writer, Map<String, Long> fingerprints) {
    writer.writeList(
        new TreeMap<>(fingerprints).entrySet(),
        entry -> writer.writeString(entry.getKey()).writeLong(entry.getValue()));
  }
}
