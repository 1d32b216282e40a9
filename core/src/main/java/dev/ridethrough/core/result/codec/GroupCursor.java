package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Row;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The group header and the row of a payload that were read last. An exact row makes no object. */
public final class GroupCursor {
  private final EncodedValues key = new EncodedValues();
  private final EncodedValues rowValues = new EncodedValues();
  private ResultStatus status = ResultStatus.EXACT;
  private int rowCount;
  private List<@Nullable Bounds> rowBounds = List.of();

  public GroupCursor readGroupHeader(ByteReader reader) {
    key.readValues(reader);
    status = ResultPayloadCodec.readStatus(reader);
    rowCount = reader.readVarInt();
    return this;
  }

  public GroupCursor readRow(ByteReader reader) {
    rowValues.readValues(reader);
    int boundsCount = reader.readVarInt();
    rowBounds = boundsCount == 0 ? List.of() : readBounds(reader, boundsCount);
    return this;
  }

  public EncodedValues getKey() {
    return key;
  }

  public ResultStatus getStatus() {
    return status;
  }

  public int getRowCount() {
    return rowCount;
  }

  public EncodedValues getRowValues() {
    return rowValues;
  }

  public List<@Nullable Bounds> getRowBounds() {
    return rowBounds;
  }

  public GroupHeader decodeGroupHeader() {
    return new GroupHeader(key.decodeValues(), status, rowCount);
  }

  public Row decodeRow() {
    return new Row(rowValues.decodeValues(), rowBounds);
  }

  private static List<@Nullable Bounds> readBounds(ByteReader reader, int count) {
    List<@Nullable Bounds> bounds = new ArrayList<>(0);
    while (bounds.size() < count) {
      bounds.add(reader.readBoolean() ? new Bounds(readBound(reader), readBound(reader)) : null);
    }
    return bounds;
  }

  private static BigDecimal readBound(ByteReader reader) {
    if (EncodedValues.readSingleValue(reader) instanceof BigDecimal bound) {
      return bound;
    }
    throw new FormatException(
        "bound before position=%d is no number".formatted(reader.getPosition()));
  }
}
