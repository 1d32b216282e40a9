package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult.Group;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an exact result as their payload, which a candidate takes as it is. They are
 * decoded only if an element is read.
 */
public final class EncodedGroups extends AbstractList<Group> {
  /** Takes the groups in key order: each key's values, and then those of each of its rows. */
  public static final class Writer {
    private final ByteWriter writer;
    private final int groupCount;

    public Writer(int groupCount, int expectedBytes) {
      this.groupCount = groupCount;
      writer = new ByteWriter(expectedBytes);
      ResultPayloadCodec.writeValue(writer, null);
      writer.writeVarLong(groupCount);
    }

    /** Starts a key or a row. */
    public void startValues(int valueCount) {
      writer.writeVarLong(valueCount);
    }

    public void writeValue(@Nullable Object value) {
      ResultPayloadCodec.writeValue(writer, value);
    }

    public void writeDecimal(long unscaledValue, int scale) {
      ResultPayloadCodec.writeDecimal(writer, unscaledValue, scale);
    }

    public void writeText(byte[] utf8) {
      ResultPayloadCodec.writeText(writer, utf8);
    }

    public void finishKey(int rowCount) {
      writer.writeByte(ResultPayloadCodec.encodeStatus(ResultStatus.EXACT)).writeVarLong(rowCount);
    }

    /** An exact row has no bounds. */
    public void finishRow() {
      writer.writeVarLong(0);
    }

    public EncodedGroups finishGroups() {
      return new EncodedGroups(writer.toByteArray(), groupCount);
    }
  }

  private final byte[] payload;
  private final int groupCount;
  private @Nullable List<Group> decodedGroups;

  private EncodedGroups(byte[] payload, int groupCount) {
    this.payload = payload;
    this.groupCount = groupCount;
  }

  @Override
  public Group get(int index) {
    if (decodedGroups == null) {
      decodedGroups = ResultPayloadCodec.readGroups(new ByteReader(payload));
    }
    return decodedGroups.get(index);
  }

  @Override
  public int size() {
    return groupCount;
  }

  byte[] getPayload() {
    return payload;
  }
}
