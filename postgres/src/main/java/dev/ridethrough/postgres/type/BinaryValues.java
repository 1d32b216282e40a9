package dev.ridethrough.postgres.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary format of values. */
public final class BinaryValues {
  private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");
  private static final LocalDate EPOCH_DATE = LocalDate.of(2000, 1, 1);
  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int MAX_NUMERIC_GROUP_COUNT = 100;

  private BinaryValues() {}

  public static void writeValue(ByteBuf output, PostgresType type, Object value, ZoneId zone) {
    switch (type) {
      case BOOL -> output.writeBoolean((Boolean) value);
      case INT2 -> output.writeShort(((Number) value).shortValue());
      case INT4 -> output.writeInt(((Number) value).intValue());
      case INT8 -> output.writeLong(((Number) value).longValue());
      case FLOAT4 -> output.writeFloat(((Number) value).floatValue());
      case FLOAT8 -> output.writeDouble(((Number) value).doubleValue());
      case NUMERIC ->
          writeNumeric(
              output,
              value instanceof BigDecimal number ? number : new BigDecimal(value.toString()));
      case TEXT, VARCHAR -> output.writeCharSequence(TextValues.formatValue(value, zone), UTF_8);
      case DATE -> output.writeInt((int) EPOCH_DATE.until((LocalDate) value, ChronoUnit.DAYS));
      case TIMESTAMP -> writeTime(output, ((LocalDateTime) value).toInstant(ZoneOffset.UTC));
      case TIMESTAMPTZ -> writeTime(output, (Instant) value);
      case INTERVAL -> {
        Interval interval = (Interval) value;
        output.writeLong(interval.micros()).writeInt(interval.days()).writeInt(interval.months());
      }
    }
  }

  /** Reads all of {@code input}. */
  static Object readValue(ByteBuf input, PostgresType type) {
    if (type.getSizeBytes() > 0 && input.readableBytes() != type.getSizeBytes()) {
      throw SqlState.INVALID_BINARY.createError(
          "a binary %s has %d bytes, expected %d",
          type.getSqlName(), input.readableBytes(), type.getSizeBytes());
    }
    return switch (type) {
      case BOOL -> input.readBoolean();
      case INT2 -> input.readShort();
      case INT4 -> input.readInt();
      case INT8 -> input.readLong();
      case FLOAT4 -> input.readFloat();
      case FLOAT8 -> input.readDouble();
      case NUMERIC -> readNumeric(input);
      case TEXT, VARCHAR -> readText(input);
      case DATE -> EPOCH_DATE.plusDays(input.readInt());
      case TIMESTAMP -> EPOCH_DATE.atStartOfDay().plus(input.readLong(), ChronoUnit.MICROS);
      case TIMESTAMPTZ -> EPOCH.plus(input.readLong(), ChronoUnit.MICROS);
      case INTERVAL -> {
        long micros = input.readLong();
        int days = input.readInt();
        yield new Interval(input.readInt(), days, micros);
      }
    };
  }

  static List<@Nullable Object> readArray(ByteBuf input, PostgresType elementType) {
    int dimensionCount = input.readInt();
    if (dimensionCount > 1) {
      throw SqlState.NOT_SUPPORTED.createError("an array parameter must have one dimension");
    }
    // Skips the flags, the element type, and the dimension's length and lower bound.
    input.skipBytes(dimensionCount == 0 ? 8 : 16);
    List<@Nullable Object> elements = new ArrayList<>();
    while (input.isReadable()) {
      int length = input.readInt();
      elements.add(length < 0 ? null : readValue(input.readSlice(length), elementType));
    }
    return elements;
  }

  /** Reads all of {@code input} as UTF-8. */
  public static String readText(ByteBuf input) {
    try {
      String text = UTF_8.newDecoder().decode(input.nioBuffer()).toString();
      if (text.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException _) {
      throw SqlState.INVALID_ENCODING.createError("invalid byte sequence for encoding \"UTF8\"");
    }
  }

  private static void writeTime(ByteBuf output, Instant time) {
    output.writeLong(
        (time.getEpochSecond() - EPOCH.getEpochSecond()) * 1_000_000 + time.getNano() / 1_000);
  }

  /** Writes a header of four 16-bit fields, then groups of four decimal digits. */
  private static void writeNumeric(ByteBuf output, BigDecimal number) {
    int scale = Math.max(0, number.scale());
    int fractionGroupCount = Math.ceilDiv(scale, 4);
    String digits = number.abs().setScale(4 * fractionGroupCount).unscaledValue().toString();
    int groupCount = number.signum() == 0 ? 0 : Math.ceilDiv(digits.length(), 4);
    output
        .writeShort(groupCount)
        .writeShort(groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1);
    output.writeShort(number.signum() < 0 ? NUMERIC_NEGATIVE : 0).writeShort(scale);
    for (int remainingCount = groupCount; remainingCount > 0; remainingCount--) {
      int endIndex = digits.length() - 4 * (remainingCount - 1);
      output.writeShort(Integer.parseInt(digits, Math.max(0, endIndex - 4), endIndex, 10));
    }
  }

  private static BigDecimal readNumeric(ByteBuf input) {
    int groupCount = input.readUnsignedShort();
    int weight = input.readShort();
    int sign = input.readUnsignedShort();
    int scale = input.readUnsignedShort();
    if ((sign != 0 && sign != NUMERIC_NEGATIVE)
        || Math.max(Math.max(groupCount, Math.abs(weight)), scale / 4) > MAX_NUMERIC_GROUP_COUNT) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "a numeric parameter is too long or not finite");
    }
    BigInteger digits = BigInteger.ZERO;
    for (int index = 0; index < groupCount; index++) {
      digits = digits.multiply(NUMERIC_BASE).add(BigInteger.valueOf(input.readUnsignedShort()));
    }
    return new BigDecimal(sign == 0 ? digits : digits.negate(), 4 * (groupCount - weight - 1))
        .setScale(scale, RoundingMode.DOWN);
  }
}
