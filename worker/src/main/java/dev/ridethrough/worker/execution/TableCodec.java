package dev.ridethrough.worker.execution;

import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.worker.state.array.BitVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes an {@link IntervalTable} without unlisted rows, for a message between workers. */
final class TableCodec {
  private static final int NULL = 0;
  private static final int NUMBER = 1;
  private static final int RANGE = 2;
  private static final int TEXT = 3;
  private static final int UNKNOWN = 4;

  private TableCodec() {}

  static void writeTable(ByteWriter writer, IntervalTable table, List<ColumnType> types) {
    int rowCount = table.rowCount();
    writer
        .writeVarLong(rowCount)
        .writeBytes(BitSet.valueOf(table.uncertainRows().getWords(0)).toByteArray());
    for (int index = 0; index < types.size(); index++) {
      IntervalColumn column = table.columns().get(index);
      BitSet objectRows = new BitSet();
      if (types.get(index).kind() == ColumnType.Kind.VARCHAR) {
        objectRows.set(0, rowCount);
      } else {
        LongColumn longs = column.readLongs(rowCount, types.get(index));
        objectRows = longs.unresolvedRows().get(0, rowCount);
        PackedChunks.writeLongs(writer, longs.values(), rowCount);
        writer
            .writeBytes(longs.nullRows().get(0, rowCount).toByteArray())
            .writeBytes(objectRows.toByteArray());
      }
      objectRows.stream().forEach(row -> writeValue(writer, column.getValue(row)));
    }
  }

  static IntervalTable readTable(ByteReader reader, List<ColumnType> types) {
    int rowCount = reader.readVarInt();
    BitVector uncertainRows = new BitVector();
    readRows(reader, rowCount).stream().forEach(uncertainRows::setBit);
    List<IntervalColumn> columns = new ArrayList<>();
    for (ColumnType type : types) {
      if (type.kind() == ColumnType.Kind.VARCHAR) {
        List<@Nullable Object> values = new ArrayList<>();
        while (values.size() < rowCount) {
          values.add(readValue(reader));
        }
        columns.add(values::get);
      } else {
        LongColumn longs =
            new LongColumn(
                PackedChunks.readLongs(reader, rowCount),
                readRows(reader, rowCount),
                readRows(reader, rowCount));
        @Nullable Object[] values = new Object[longs.unresolvedRows().length()];
        longs.unresolvedRows().stream().forEach(row -> values[row] = readValue(reader));
        columns.add(IntervalColumn.fromLongs(longs, type, row -> values[row]));
      }
    }
    return new IntervalTable(rowCount, columns, uncertainRows, IntervalColumn.NULLS);
  }

  private static BitSet readRows(ByteReader reader, int rowCount) {
    BitSet rows = BitSet.valueOf(reader.readBytes());
    if (rows.length() > rowCount) {
      throw new FormatException(
          "row=%d is not below rowCount=%d".formatted(rows.length() - 1, rowCount));
    }
    return rows;
  }

  private static void writeValue(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL);
      case BigDecimal number -> writeNumber(writer.writeByte(NUMBER), number);
      case Uncertain.Range range ->
          writeNumber(writeNumber(writer.writeByte(RANGE), range.lower()), range.upper());
      case Uncertain.Unknown _ -> writer.writeByte(UNKNOWN);
      default -> writer.writeByte(TEXT).writeString((String) value);
    }
  }

  private static @Nullable Object readValue(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NULL -> null;
      case NUMBER -> readNumber(reader);
      case RANGE -> new Uncertain.Range(readNumber(reader), readNumber(reader));
      case TEXT -> reader.readString();
      case UNKNOWN -> Uncertain.UNKNOWN;
      default -> throw new FormatException("table value has unknown tag=" + tag);
    };
  }

  private static ByteWriter writeNumber(ByteWriter writer, BigDecimal number) {
    return writer
        .writeBytes(number.unscaledValue().toByteArray())
        .writeSignedVarLong(number.scale());
  }

  private static BigDecimal readNumber(ByteReader reader) {
    byte[] digits = reader.readBytes();
    if (digits.length == 0) {
      throw new FormatException("table value is a number without digits");
    }
    return new BigDecimal(new BigInteger(digits), (int) reader.readSignedVarLong());
  }
}
