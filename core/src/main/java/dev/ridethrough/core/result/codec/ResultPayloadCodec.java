package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the reason and the groups of a {@link WindowResult}. The enclosing record is versioned.
 */
public final class ResultPayloadCodec {
  private static final List<ResultStatus> STATUSES = List.of(ResultStatus.values());
  private static final int NULL = 0;
  static final int LONG_DECIMAL = 1;
  private static final int BIG_DECIMAL = 2;
  static final int STRING = 3;
  private static final int BOOLEAN = 4;
  private static final int INSTANT = 5;

  /** The fields that precede the groups. */
  public record Header(@Nullable String reason, int groupCount) {}

  private ResultPayloadCodec() {}

  /** Returns the groups in key order, so that two candidates can be compared group by group. */
  static List<Group> sortGroups(List<Group> groups) {
    if (groups instanceof EncodedGroups) {
      return groups;
    }
    List<Group> sortedGroups = new ArrayList<>(groups);
    sortedGroups.sort((left, right) -> compareKeys(left.key(), right.key()));
    return sortedGroups;
  }

  /** Returns a code that is larger for a better status. */
  public static byte encodeStatus(ResultStatus status) {
    return (byte) STATUSES.indexOf(status);
  }

  public static ResultStatus readStatus(ByteReader reader) {
    int code = reader.readByte();
    if (code >= STATUSES.size()) {
      throw new FormatException("result has unknown status=" + code);
    }
    return STATUSES.get(code);
  }

  static byte[] encodePayload(@Nullable String reason, List<Group> groups) {
    if (groups instanceof EncodedGroups encoded) {
      return encoded.getPayload();
    }
    ByteWriter writer = new ByteWriter();
    writeValue(writer, reason);
    return writer.writeList(groups, group -> writeGroup(writer, group)).toByteArray();
  }

  public static Header readHeader(ByteReader reader) {
    return new Header(
        EncodedValues.readSingleValue(reader) instanceof String text ? text : null,
        reader.readVarInt());
  }

  /** Reads a whole payload. */
  static List<Group> readGroups(ByteReader reader) {
    List<Group> groups = new ArrayList<>();
    GroupCursor cursor = new GroupCursor();
    for (int count = readHeader(reader).groupCount(); count > 0; count--) {
      GroupHeader header = cursor.readGroupHeader(reader).decodeGroupHeader();
      List<Row> rows =
          Stream.generate(() -> cursor.readRow(reader).decodeRow())
              .limit(header.rowCount())
              .toList();
      groups.add(new Group(header.key(), header.status(), rows));
    }
    return groups;
  }

  private static void writeGroup(ByteWriter writer, Group group) {
    writeValues(writer, group.key());
    writer.writeByte(encodeStatus(group.status()));
    writer.writeList(group.rows(), row -> writeRow(writer, row));
  }

  private static void writeRow(ByteWriter writer, Row row) {
    writeValues(writer, row.values());
    writer.writeVarLong(row.bounds().size());
    for (Bounds bounds : row.bounds()) {
      writer.writeBoolean(bounds != null);
      if (bounds != null) {
        writeValue(writer, bounds.lower());
        writeValue(writer, bounds.upper());
      }
    }
  }

  private static void writeValues(ByteWriter writer, List<@Nullable Object> values) {
    writer.writeVarLong(values.size());
    for (Object value : values) {
      writeValue(writer, value);
    }
  }

  static void writeValue(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL);
      case BigDecimal number -> writeNumber(writer, number);
      case String text -> writeText(writer, text.getBytes(StandardCharsets.UTF_8));
      case Boolean flag -> writer.writeByte(BOOLEAN).writeBoolean(flag);
      case Instant time -> writer.writeByte(INSTANT).writeSignedVarLong(time.toEpochMilli());
      default ->
          throw new IllegalArgumentException("result value has unsupported " + value.getClass());
    }
  }

  static void writeText(ByteWriter writer, byte[] utf8) {
    writer.writeByte(STRING).writeBytes(utf8);
  }

  static void writeDecimal(ByteWriter writer, long unscaledValue, int scale) {
    writer.writeByte(LONG_DECIMAL).writeSignedVarLong(unscaledValue).writeSignedVarLong(scale);
  }

  private static void writeNumber(ByteWriter writer, BigDecimal number) {
    BigInteger unscaledValue = number.unscaledValue();
    if (unscaledValue.bitLength() < Long.SIZE) {
      writeDecimal(writer, unscaledValue.longValue(), number.scale());
    } else {
      writer
          .writeByte(BIG_DECIMAL)
          .writeBytes(unscaledValue.toByteArray())
          .writeSignedVarLong(number.scale());
    }
  }

  /** Reads a value that {@link EncodedValues} holds as an object, after its tag. */
  static @Nullable Object readOtherValue(ByteReader reader, int tag) {
    return switch (tag) {
      case NULL -> null;
      case BIG_DECIMAL ->
          new BigDecimal(new BigInteger(reader.readBytes()), (int) reader.readSignedVarLong());
      case BOOLEAN -> reader.readBoolean();
      case INSTANT -> Instant.ofEpochMilli(reader.readSignedVarLong());
      default -> throw new FormatException("result value has unknown tag=" + tag);
    };
  }

  private static int compareKeys(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareValues(left.get(index), right.get(index));
    }
    return order;
  }

  /** The values of one column have one type. */
  private static int compareValues(@Nullable Object left, @Nullable Object right) {
    return left instanceof Instant leftTime && right instanceof Instant rightTime
        ? leftTime.compareTo(rightTime)
        : Values.compareValues(left, right);
  }
}
