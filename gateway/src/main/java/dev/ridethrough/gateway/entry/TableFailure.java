package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;

/**
 * A message of a table's Kafka topic that is not applied, and that no later one has replaced.
 *
 * @param keyHash identifies the messages that would replace it
 */
public record TableFailure(long keyHash, Kind kind, int partitionIndex, long offset, String cause) {
  /** The ledger stores the ordinal. */
  public enum Kind {
    /** The only kind that {@code skip_invalid} accepts. */
    INVALID,
    /** It names no single row, or its order among the messages of its key is unknown. */
    AMBIGUOUS,
    /** Its key is new, and the table is full. */
    KEY_LIMIT
  }

  /**
   * The failures of one table.
   *
   * @param listed the oldest few of all {@code count}
   */
  public record Summary(List<TableFailure> listed, long count, boolean hasKeyLimitFailure) {
    public static final Summary NONE = new Summary(List.of(), 0, false);

    public boolean isComplete() {
      return listed.size() == count;
    }

    static Summary readFrom(ByteReader reader) {
      return new Summary(
          reader.readList(() -> TableFailure.readFrom(reader)),
          reader.readVarLong(),
          reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeList(listed, failure -> failure.writeTo(writer))
          .writeVarLong(count)
          .writeBoolean(hasKeyLimitFailure);
    }
  }

  private static TableFailure readFrom(ByteReader reader) {
    return new TableFailure(
        reader.readLong(),
        Kind.values()[reader.readByte()],
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readString());
  }

  private void writeTo(ByteWriter writer) {
    writer
        .writeLong(keyHash)
        .writeByte(kind.ordinal())
        .writeVarLong(partitionIndex)
        .writeVarLong(offset)
        .writeString(cause);
  }
}
