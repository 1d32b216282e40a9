package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;

/** One column of the current row. A later value replaces an earlier one. */
final class Cell {
  /** A longer unscaled value has more digits than any column holds. */
  private static final int MAX_DECIMAL_BYTES = 32;

  private final BatchBuilder builder;
  private final int column;
  private final ColumnVector vector;
  private final ValueParser parser;

  Cell(BatchBuilder builder, int column) {
    this.builder = builder;
    this.column = column;
    vector = builder.getVector(column);
    parser = builder.getParser(column);
  }

  boolean isOfKind(ColumnType.Kind kind) {
    return vector.getType().kind() == kind;
  }

  boolean isEventTime() {
    return column == builder.getSource().eventTimeIndex();
  }

  boolean hasValue() {
    return builder.hasValue(column);
  }

  void setInteger(long value, boolean isSigned) throws InvalidRecordException {
    parser.appendInteger(clearValue(), value, isSigned);
  }

  /** As milliseconds, 32 bits reach only January 1970, so a time needs a declared format. */
  void setInt32(long value) throws InvalidRecordException {
    if (isOfKind(ColumnType.Kind.TIMESTAMP)
        && builder.getSource().textFormat().timestampFormat() == null) {
      throw parser.describeError(
          Long.toString(value),
          "is a 32-bit integer without a temporal type, so its unit is unknown; give the field such"
              + " a type, or set source.timestamp_format");
    }
    setInteger(value, true);
  }

  /** Any other column than a TIMESTAMP gets the number as it is. */
  void setEncodedTime(long value, TimeEncoding encoding) throws InvalidRecordException {
    if (!isOfKind(ColumnType.Kind.TIMESTAMP)) {
      setInteger(value, true);
      return;
    }
    long millis;
    try {
      millis = encoding.convertToMillis(value);
    } catch (InvalidRecordException cause) {
      throw parser.describeError(Long.toString(value), cause.getMessage());
    }
    setTime(millis, encoding.isLocal());
  }

  void setFloat(double value, boolean isSingle) throws InvalidRecordException {
    parser.appendFloat(clearValue(), value, isSingle);
  }

  void setTime(long epochMillis, boolean isLocal) throws InvalidRecordException {
    parser.appendTime(clearValue(), epochMillis, isLocal);
  }

  void setBoolean(boolean value) throws InvalidRecordException {
    if (isOfKind(ColumnType.Kind.VARCHAR)) {
      setText(Boolean.toString(value));
    } else {
      setInteger(value ? 1 : 0, true);
    }
  }

  void setText(String text) throws InvalidRecordException {
    byte[] bytes = text.getBytes(UTF_8);
    parser.appendText(clearValue(), bytes, 0, bytes.length);
  }

  void readText(ByteReader input, int byteCount) throws InvalidRecordException {
    int start = input.skipBytes(byteCount);
    parser.appendText(clearValue(), input.getBuffer(), start, start + byteCount);
  }

  /** Bytes may be a binary number that happens to consist of digits, so only text takes them. */
  void readBytes(ByteReader input, int byteCount) throws InvalidRecordException {
    if (!vector.isText()) {
      throw createTypeError("bytes without a valid decimal annotation");
    }
    readText(input, byteCount);
  }

  InvalidRecordException createTypeError(String typeName) {
    return new InvalidRecordException(
        "%s is of type %s, which a %s column cannot read; correct the schema"
            .formatted(parser.getColumn().name(), typeName, vector.getType()));
  }

  /** Reads an unscaled value in big-endian two's complement. */
  void readDecimal(ByteReader input, int byteCount, long scale) throws InvalidRecordException {
    int start = input.skipBytes(byteCount);
    if (byteCount > MAX_DECIMAL_BYTES
        || Math.clamp(scale, -ValueParser.MAX_DECIMAL_SCALE, ValueParser.MAX_DECIMAL_SCALE)
            != scale) {
      throw new InvalidRecordException(
          "%s is a decimal of %d bytes with scale=%d, which no column holds"
              .formatted(parser.getColumn().name(), byteCount, scale));
    }
    BigInteger unscaled =
        byteCount == 0 ? BigInteger.ZERO : new BigInteger(input.getBuffer(), start, byteCount);
    if (unscaled.bitLength() >= Long.SIZE
        || !parser.tryAppendNumber(clearValue(), unscaled.longValue(), (int) scale)) {
      parser.appendDecimal(clearValue(), new BigDecimal(unscaled, (int) scale));
    }
  }

  ColumnVector clearValue() {
    vector.truncateRows(builder.getRowCount());
    return vector;
  }
}
