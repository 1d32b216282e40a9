package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;

/**
 * A message of a table's Kafka topic that is not applied, and that no later one has replaced.
 *
 * @param keyHash identifies the key of the messages that would replace it
 * @param version their valid_from in epoch milliseconds, or one of the constants
 */
public record TableFailure(
    long keyHash, long version, Kind kind, int partitionIndex, long offset, String cause) {
  /** The version of a row without a valid_from, and of each message of a table without one. */
  public static final long NO_VERSION = Long.MIN_VALUE;

  /** The version of a deletion in a table with valid_from. */
  public static final long DELETION_VERSION = Long.MAX_VALUE;

  /** The version of a message whose valid_from cannot be read. No other message replaces it. */
  public static final long UNKNOWN_VERSION = Long.MAX_VALUE - 1;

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
        reader.readLong(),
        Kind.values()[reader.readByte()],
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readString());
  }

  private void writeTo(ByteWriter writer) {
    writer
        .writeLong(keyHash)
        .writeLong(version)
        .writeByte(kind.ordinal())
        .writeVarLong(partitionIndex)
        .writeVarLong(offset)
        .writeString(cause);
  }
}
