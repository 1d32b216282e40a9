package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.formats.ArrowBatchCursor.ArrowArray;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Converts the values of one Arrow field to the type of its column. */
final class ArrowValueDecoder {
  private static final int VIEW_BYTES = 16;
  private static final int MAX_INLINE_VIEW_LENGTH = 12;

  /** Appends the value at one index of an array, which is not NULL. */
  interface ValueReader {
    void appendValue(int index) throws InvalidRecordException;
  }

  private static final ByteBuffer EXTENSION_KEY = US_ASCII.encode("ARROW:extension:name");

  private final Field field;
  private final ValueParser parser;
  private final Kind kind;
  private final LongConsumer textByteCounter;
  private byte[] text = new byte[64];

  /** {@code textByteCounter} is given the length of each string before it is read. */
  ArrowValueDecoder(Field field, ValueParser parser, LongConsumer textByteCounter) {
    this.field = field;
    this.parser = parser;
    this.textByteCounter = textByteCounter;
    kind = parser.getColumn().type().kind();
    String encodingName = findIntegerExtension();
    if (encodingName != null || !isSupported()) {
      throw new MalformedBatchException(
          "column %s has the Arrow type %s, which cannot be read as %s; cast it before sending"
              .formatted(
                  parser.getColumn().name(),
                  Objects.requireNonNullElse(encodingName, Type.name(field.typeType())),
                  kind));
    }
  }

  /** Returns the bits of an integer, sign-extended if {@code signed}. */
  static long readInteger(ByteBuffer values, int index, int bitWidth, boolean signed) {
    return switch (bitWidth) {
      case 64 -> values.getLong(index * 8);
      case 32 -> values.getInt(index * 4) & (signed ? -1L : 0xFFFF_FFFFL);
      case 16 -> values.getShort(index * 2) & (signed ? -1L : 0xFFFFL);
      case 8 -> values.get(index) & (signed ? -1L : 0xFFL);
      default -> throw new MalformedBatchException("an Arrow integer has bitWidth=" + bitWidth);
    };
  }

  /** Returns whether the field holds signed 32-bit or 64-bit values that need no conversion. */
  boolean hasStoredForm() {
    if (field.typeType() == Type.Timestamp) {
      Timestamp type = (Timestamp) field.type(new Timestamp());
      return type.unit() == TimeUnit.MILLISECOND && !isLocal(type);
    }
    if (field.typeType() != Type.Int || (kind != Kind.INT && kind != Kind.BIGINT)) {
      return false;
    }
    Int type = (Int) field.type(new Int());
    return type.isSigned() && (type.bitWidth() == Integer.SIZE || type.bitWidth() == Long.SIZE);
  }

  /** Returns whether a value in its stored form is within the column's range. */
  boolean isValid(long value) {
    return kind == Kind.TIMESTAMP
        ? TimestampParser.isInRange(value)
        : parser.getNumbers().fitsValue(value, 0);
  }

  private static boolean isLocal(Timestamp type) {
    return Objects.requireNonNullElse(type.timezone(), "").isEmpty();
  }

  ValueReader createReader(ArrowArray array, ColumnVector target) {
    if (field.typeType() == Type.Null) {
      return _ -> target.appendNull();
    }
    ByteBuffer values = array.buffers().get(1);
    return switch (field.typeType()) {
      case Type.Int -> createIntegerReader(values, target);
      case Type.Timestamp -> createTimestampReader(values, target);
      case Type.Decimal -> createDecimalReader(values, target);
      case Type.FloatingPoint -> createFloatReader(values, target);
      case Type.Bool -> index -> target.appendLong(ArrowArray.getBit(values, index) ? 1 : 0);
      case Type.Utf8View -> index -> appendView(array, index, target);
      default -> createStringReader(values, array.buffers().get(2), target);
    };
  }

  /** Names an extension type whose integers only encode its values, such as pandas' Period. */
  private @Nullable String findIntegerExtension() {
    for (int index = 0;
        field.typeType() == Type.Int && index < field.customMetadataLength();
        index++) {
      KeyValue entry = field.customMetadata(index);
      if (EXTENSION_KEY.equals(entry.keyAsByteBuffer())) {
        return kind == Kind.BOOLEAN && "arrow.bool8".equals(entry.value())
            ? null
            : "%.100s".formatted(entry.value());
      }
    }
    return null;
  }

  private boolean isSupported() {
    boolean numeric =
        kind == Kind.INT || kind == Kind.BIGINT || kind == Kind.DECIMAL || kind == Kind.DOUBLE;
    return switch (field.typeType()) {
      case Type.Null, Type.Int, Type.Utf8, Type.LargeUtf8, Type.Utf8View -> true;
      case Type.Timestamp -> kind == Kind.TIMESTAMP;
      case Type.Bool -> kind == Kind.BOOLEAN;
      case Type.Decimal -> numeric;
      case Type.FloatingPoint ->
          numeric
              && ((FloatingPoint) field.type(new FloatingPoint())).precision() != Precision.HALF;
      default -> false;
    };
  }

  private ValueReader createIntegerReader(ByteBuffer values, ColumnVector target) {
    Int type = (Int) field.type(new Int());
    int bitWidth = type.bitWidth();
    boolean signed = type.isSigned();
    return index ->
        parser.appendInteger(target, readInteger(values, index, bitWidth, signed), signed);
  }

  private ValueReader createTimestampReader(ByteBuffer values, ColumnVector target) {
    Timestamp type = (Timestamp) field.type(new Timestamp());
    short unit = type.unit();
    boolean local = isLocal(type);
    return index -> {
      long value = values.getLong(index * 8);
      long millis =
          switch (unit) {
            case TimeUnit.SECOND -> java.util.concurrent.TimeUnit.SECONDS.toMillis(value);
            case TimeUnit.MILLISECOND -> value;
            case TimeUnit.MICROSECOND -> Math.floorDiv(value, 1000);
            case TimeUnit.NANOSECOND -> Math.floorDiv(value, 1_000_000);
            default -> throw new MalformedBatchException("an Arrow timestamp has unit=" + unit);
          };
      parser.appendTime(target, millis, local);
    };
  }

  private ValueReader createDecimalReader(ByteBuffer values, ColumnVector target) {
    Decimal type = (Decimal) field.type(new Decimal());
    int bitWidth = type.bitWidth();
    int scale = type.scale();
    if (Integer.bitCount(bitWidth) != 1
        || Math.clamp(bitWidth, 32, 256) != bitWidth
        || Math.clamp(scale, -ValueParser.MAX_DECIMAL_SCALE, ValueParser.MAX_DECIMAL_SCALE)
            != scale) {
      throw new MalformedBatchException(
          "an Arrow decimal has bitWidth=%d and scale=%d".formatted(bitWidth, scale));
    }
    byte[] bigEndian = new byte[bitWidth / Byte.SIZE];
    return index -> {
      int offset = index * bigEndian.length;
      if (bitWidth == 128
          && values.getLong(offset) >> 63 == values.getLong(offset + Long.BYTES)
          && parser.tryAppendNumber(target, values.getLong(offset), scale)) {
        return;
      }
      for (int position = 0; position < bigEndian.length; position++) {
        bigEndian[bigEndian.length - 1 - position] = values.get(offset + position);
      }
      parser.appendDecimal(target, new BigDecimal(new BigInteger(bigEndian), scale));
    };
  }

  private ValueReader createFloatReader(ByteBuffer values, ColumnVector target) {
    boolean single =
        ((FloatingPoint) field.type(new FloatingPoint())).precision() == Precision.SINGLE;
    return index ->
        parser.appendFloat(
            target, single ? values.getFloat(index * 4) : values.getDouble(index * 8), single);
  }

  private ValueReader createStringReader(ByteBuffer offsets, ByteBuffer data, ColumnVector target) {
    int bitWidth = field.typeType() == Type.LargeUtf8 ? Long.SIZE : Integer.SIZE;
    return index -> {
      long start = readInteger(offsets, index, bitWidth, true);
      appendString(target, data, start, readInteger(offsets, index + 1, bitWidth, true) - start);
    };
  }

  private void appendView(ArrowArray array, int index, ColumnVector target)
      throws InvalidRecordException {
    ByteBuffer views = array.buffers().get(1);
    int offset = index * VIEW_BYTES;
    int length = views.getInt(offset);
    if (length <= MAX_INLINE_VIEW_LENGTH) {
      appendString(target, views, offset + 4L, length);
    } else {
      ByteBuffer data = array.buffers().get(2 + views.getInt(offset + 8));
      appendString(target, data, views.getInt(offset + 12), length);
    }
  }

  private void appendString(ColumnVector target, ByteBuffer data, long offset, long length)
      throws InvalidRecordException {
    int start = (int) Objects.checkFromIndexSize(offset, length, data.limit());
    textByteCounter.accept(length);
    if (length > text.length) {
      text = new byte[(int) length];
    }
    data.get(start, text, 0, (int) length);
    parser.appendText(target, text, 0, (int) length);
  }
}
