package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The current row of a batch, as the readers of one writer schema see it. */
final class RecordTarget {
  private static final int MAX_LISTED_FIELDS = 8;

  /** A longer unscaled value has more digits than any column holds. */
  private static final int MAX_DECIMAL_BYTES = 32;

  private final BatchBuilder builder;
  private final ColumnNames names;

  /** The columns that the schema has. The others count as absent, as a missing JSON key does. */
  private final BitSet schemaColumns = new BitSet();

  private final List<String> undeclaredPaths = new ArrayList<>();

  RecordTarget(BatchBuilder builder) {
    this.builder = builder;
    names = new ColumnNames(builder.getSource());
  }

  static String joinPath(String parentPath, String name) {
    return parentPath.isEmpty() ? name : parentPath + "." + name;
  }

  /** Returns whether {@code path} is a column, or contains one. */
  boolean isDeclared(String path) {
    return isParent(path) || names.findColumn(path) != ColumnNames.UNDECLARED;
  }

  boolean isParent(String path) {
    return path.isEmpty() || names.isParentPath(path);
  }

  /** Returns the column of a scalar field of the schema, or null if the job ignores the field. */
  @Nullable Cell bindColumn(String path) {
    int column = names.findColumn(path);
    if (column == ColumnNames.UNDECLARED) {
      if (undeclaredPaths.size() < MAX_LISTED_FIELDS) {
        undeclaredPaths.add(Utf8.quoteText(path));
      }
      return null;
    }
    schemaColumns.set(column);
    return new Cell(column);
  }

  /** Counts every column below a map or an array as one that the schema has. */
  void bindNestedColumns(String path) {
    names.listNestedColumns(path).forEach(schemaColumns::set);
  }

  /** Returns a reader for a column that names a field of a compound type. */
  FieldReader refuseCompound(String path, String typeName) {
    bindColumn(path);
    return FieldReader.createRefusal(
        "%s is of type %s, not a value; name a value in it by its path, such as %1$s.NAME"
            .formatted(path, typeName));
  }

  /** Returns a reader of whole records, which refuses all if no sum could have a value. */
  FieldReader createRecordReader(FieldReader fields) {
    List<Integer> aggregatedColumns = builder.getSchema().aggregatedColumns();
    if (builder.getSchema().lacksAllAggregatedColumns(schemaColumns::get)) {
      return FieldReader.createRefusal(
          ("the message's schema has no field %s (undeclared fields: %s); name the column by its"
                  + " field's path, or use COALESCE if it is optional")
              .formatted(
                  builder.getSchema().getColumnName(aggregatedColumns.getFirst()),
                  String.join(", ", undeclaredPaths)));
    }
    int[] columns = schemaColumns.stream().toArray();
    return input -> {
      fields.readValue(input);
      for (int column : columns) {
        if (!builder.hasValue(column)) {
          builder.getVector(column).appendNull();
        }
      }
    };
  }

  /** Removes the values of the columns at and below {@code path}. */
  Runnable createEraser(String path) {
    List<Cell> cells =
        IntStream.concat(IntStream.of(names.findColumn(path)), names.listNestedColumns(path))
            .filter(column -> column != ColumnNames.UNDECLARED)
            .mapToObj(Cell::new)
            .toList();
    return () -> cells.forEach(Cell::clearValue);
  }

  /** One column of the current row. A later value replaces an earlier one. */
  final class Cell {
    private final int column;
    private final ColumnVector vector;
    private final ValueParser parser;

    private Cell(int column) {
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

    private ColumnVector clearValue() {
      vector.truncateRows(builder.getRowCount());
      return vector;
    }
  }
}
