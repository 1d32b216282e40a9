package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.KafkaEndpoint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

  /** The declared map entries of the current record, by their normalized paths. */
  private final Map<String, String> mapEntryPaths = new HashMap<>();

  /** Why no record of the schema can be read. */
  private @Nullable String schemaError;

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
      undeclaredPaths.add(path);
      return null;
    }
    schemaColumns.set(column);
    return new Cell(column);
  }

  /**
   * Returns the names of one record's fields, without those that differ only in letter case from a
   * field that has the column's own spelling.
   */
  List<String> selectFieldNames(String parentPath, List<String> fieldNames) {
    List<String> selectedNames = new ArrayList<>();
    for (List<String> spellings :
        fieldNames.stream().collect(Collectors.groupingBy(ColumnNames::normalizeName)).values()) {
      String path = joinPath(parentPath, spellings.getFirst());
      if (spellings.size() == 1 || !isDeclared(path)) {
        selectedNames.addAll(spellings);
        continue;
      }
      List<String> exactNames =
          spellings.stream().filter(name -> names.hasSpelling(joinPath(parentPath, name))).toList();
      if (exactNames.size() != 1) {
        refuseSchema(
            "the message's schema has several fields for %s: %s; remove or rename all but one"
                .formatted(path, String.join(", ", spellings)));
      }
      selectedNames.addAll(exactNames);
    }
    return selectedNames;
  }

  /** Rejects a record with two map keys that differ only in letter case, as in JSON. */
  void checkMapKey(String entryPath) throws InvalidRecordException {
    String earlierPath = mapEntryPaths.put(ColumnNames.normalizeName(entryPath), entryPath);
    if (earlierPath != null && !earlierPath.equals(entryPath)) {
      throw new InvalidRecordException(
          "the record has both %s and %s; remove or rename one"
              .formatted(Utf8.quoteText(earlierPath), Utf8.quoteText(entryPath)));
    }
  }

  void refuseSchema(String cause) {
    schemaError = cause;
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
    if (schemaError == null && builder.getSchema().lacksAllAggregatedColumns(schemaColumns::get)) {
      return FieldReader.createRefusal(
          ("the message's schema has no field %s (undeclared fields: %s); name the column by its"
                  + " field's path, or use COALESCE if it is optional")
              .formatted(
                  builder.getSchema().getColumnName(aggregatedColumns.getFirst()),
                  undeclaredPaths.stream()
                      .limit(MAX_LISTED_FIELDS)
                      .map(Utf8::quoteText)
                      .collect(Collectors.joining(", "))));
    }
    aggregatedColumns.stream()
        .filter(
            column -> builder.getSchema().isAlwaysAggregated(column) && !schemaColumns.get(column))
        .forEach(this::checkAbsentColumn);
    int[] columns = schemaColumns.stream().toArray();
    return input -> {
      mapEntryPaths.clear();
      fields.readValue(input);
      if (schemaError != null) {
        throw new InvalidRecordException(schemaError);
      }
      for (int column : columns) {
        if (!builder.hasValue(column)) {
          builder.getVector(column).appendNull();
        }
      }
    };
  }

  /** Refuses a schema that has an aggregated column only with other underscores. */
  private void checkAbsentColumn(int column) {
    String name = builder.getSchema().getColumnName(column);
    undeclaredPaths.stream()
        .filter(path -> path.replace("_", "").equalsIgnoreCase(name.replace("_", "")))
        .findFirst()
        .ifPresent(
            path ->
                refuseSchema(
                    "the message's schema has no field %s, but has %s; rename the field or the column, or use COALESCE if it is optional"
                        .formatted(name, Utf8.quoteText(path))));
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
      KafkaEndpoint endpoint = builder.getSource().kafka();
      boolean assumesUtc =
          endpoint != null
              && endpoint.requiresTimeZone() == null
              && builder.getSource().textFormat().timeZone() == null;
      parser.appendTime(clearValue(), epochMillis, isLocal && !assumesUtc);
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

    private ColumnVector clearValue() {
      vector.truncateRows(builder.getRowCount());
      return vector;
    }
  }
}
