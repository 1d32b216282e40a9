package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import java.util.List;

/** Decodes the records of one job's input topic: a version, a tag, then a block or a seal. */
public final class InputRecordCodec {
  static final int VERSION = 1;
  static final int PREFIX_BYTES = 2;
  static final int BLOCK_TAG = 1;
  private static final int SEAL_TAG = 2;

  private final List<Column> schema;
  private final int eventTimeIndex;

  public InputRecordCodec(JobPlan plan) {
    schema = plan.listLogColumns();
    eventTimeIndex = plan.source().eventTimeIndex();
  }

  public static byte[] encodeSeal(Seal seal) {
    return new ByteWriter()
        .writeByte(VERSION)
        .writeByte(SEAL_TAG)
        .writeVarLong(seal.timeMillis())
        .writeVarLong(seal.closedAtMillis())
        .toByteArray();
  }

  /** A returned block is a view of {@code bytes}, which must not be modified afterwards. */
  public InputRecord decodeRecord(byte[] bytes) {
    return decodeRecord(bytes, 0, bytes.length);
  }

  /** As {@link #decodeRecord(byte[])}, for {@code byteCount} bytes from {@code startIndex}. */
  public InputRecord decodeRecord(byte[] bytes, int startIndex, int byteCount) {
    ByteReader reader = new ByteReader(bytes, startIndex, byteCount);
    reader.checkVersion("input record", VERSION);
    int tag = reader.readByte();
    return switch (tag) {
      case BLOCK_TAG -> new Block(reader, bytes, schema, eventTimeIndex);
      case SEAL_TAG -> new Seal(reader.readVarLong(), reader.readVarLong());
      default -> throw new FormatException("input record has unknown tag=" + tag);
    };
  }
}
