package dev.ridethrough.formats;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Compiles an Avro schema to readers that append the declared fields and skip the others. Avro's
 * own reader would build every field as an object, and allocate whatever length a message claims.
 */
final class AvroReader {
  private static final int MAX_DEPTH = 200;
  private static final String CONNECT_NAME_PROPERTY = "connect.name";

  /** A value of type null or of an empty record has no bytes, so a length does not bound a loop. */
  private static final int MAX_VALUES_PER_BYTE = 64;

  private final RecordTarget target;
  private long remainingValueCount;

  private interface ItemReader {
    void readItem(ByteReader input, long index) throws InvalidRecordException;
  }

  private AvroReader(RecordTarget target) {
    this.target = target;
  }

  /** {@code path} is empty for a record, and else the column of a single value. */
  static FieldReader compileSchema(Schema schema, String path, RecordTarget target) {
    AvroReader compiler = new AvroReader(target);
    FieldReader fields = compiler.compileValue(schema, path);
    return target.createRecordReader(
        input -> {
          compiler.remainingValueCount = MAX_VALUES_PER_BYTE * (input.getRemainingBytes() + 64L);
          fields.readValue(input);
          if (input.getRemainingBytes() > 0) {
            throw new FormatException(input.getRemainingBytes() + " bytes follow the record");
          }
        });
  }

  private FieldReader compileValue(Schema schema, String path) {
    if (!target.isDeclared(path)) {
      target.bindColumn(path);
      return input -> skipValue(schema, input, 0);
    }
    return switch (schema.getType()) {
      case UNION -> {
        List<FieldReader> branches =
            schema.getTypes().stream().map(branch -> compileBranch(branch, path)).toList();
        yield input -> selectElement(branches, input).readValue(input);
      }
      case RECORD, ARRAY, MAP ->
          target.isParent(path) ? compileParent(schema, path) : compileCompoundValue(schema, path);
      default -> {
        boolean isNullParent = schema.getType() == Schema.Type.NULL && target.isParent(path);
        Cell cell = isNullParent ? null : target.bindColumn(path);
        yield cell == null ? input -> skipValue(schema, input, 0) : compileScalar(schema, cell);
      }
    };
  }

  private FieldReader compileBranch(Schema branch, String path) {
    return branch.getType() != Schema.Type.NULL && target.isParent(path)
        ? target.compileBranch(path, () -> compileValue(branch, path))
        : compileValue(branch, path);
  }

  private static boolean isCompound(Schema schema) {
    return switch (schema.getType()) {
      case RECORD, ARRAY, MAP -> true;
      case UNION -> schema.getTypes().stream().anyMatch(AvroReader::isCompound);
      default -> false;
    };
  }

  private FieldReader compileCompoundValue(Schema schema, String path) {
    if (!schema.getFullName().equals(ConnectTypes.VARIABLE_DECIMAL_NAME)
        || !schema.getFields().stream()
            .map(field -> field.schema().getType())
            .toList()
            .equals(List.of(Schema.Type.INT, Schema.Type.BYTES))) {
      return target.refuseCompound(path, schema.getType().getName());
    }
    Cell cell = Objects.requireNonNull(target.bindColumn(path));
    return input -> {
      long scale = input.readSignedVarLong();
      cell.readDecimal(input, readLength(input), scale);
    };
  }

  private FieldReader compileParent(Schema schema, String path) {
    if (schema.getType() == Schema.Type.RECORD) {
      List<String> names =
          target.selectFieldNames(
              path,
              schema.getFields().stream().flatMap(field -> streamNames(schema, field)).toList());
      FieldReader[] fields =
          schema.getFields().stream()
              .map(
                  field ->
                      compileField(
                          field.schema(),
                          streamNames(schema, field)
                              .filter(names::contains)
                              .map(name -> RecordTarget.joinPath(path, name))
                              .toList()))
              .toArray(FieldReader[]::new);
      return input -> {
        for (FieldReader field : fields) {
          field.readValue(input);
        }
      };
    }
    boolean isMap = schema.getType() == Schema.Type.MAP;
    Schema itemSchema = isMap ? schema.getValueType() : schema.getElementType();
    target
        .listItemPaths(path, isMap, isCompound(itemSchema))
        .forEach(itemPath -> compileValue(itemSchema, itemPath));
    Map<String, FieldReader> readers = new HashMap<>();
    return input ->
        readItems(
            input,
            (item, index) -> {
              String key = isMap ? readKey(item) : Long.toString(index);
              String itemPath = RecordTarget.joinPath(path, key);
              if (target.isDeclared(itemPath)) {
                if (isMap) {
                  target.checkMapKey(itemPath);
                }
                readers
                    .computeIfAbsent(
                        ColumnNames.normalizeName(key), _ -> compileValue(itemSchema, itemPath))
                    .readValue(item);
              } else {
                skipValue(itemSchema, item, 0);
              }
            });
  }

  /** A renamed field also fills the columns of its old names, which it lists as aliases. */
  private static Stream<String> streamNames(Schema record, Schema.Field field) {
    Set<String> aliases = new TreeSet<>(Comparator.comparing(ColumnNames::normalizeName));
    aliases.addAll(field.aliases());
    aliases.removeIf(
        alias -> record.getFields().stream().anyMatch(each -> each.name().equalsIgnoreCase(alias)));
    return Stream.concat(Stream.of(field.name()), aliases.stream());
  }

  /** Returns a reader that reads the same bytes once for each declared path. */
  private FieldReader compileField(Schema schema, List<String> paths) {
    List<FieldReader> readers =
        paths.stream().filter(target::isDeclared).map(path -> compileValue(schema, path)).toList();
    if (readers.isEmpty()) {
      paths.stream().limit(1).forEach(target::bindColumn);
      return input -> skipValue(schema, input, 0);
    }
    return readers.stream()
        .reduce(
            (first, second) ->
                input -> {
                  first.readValue(
                      new ByteReader(
                          input.getBuffer(), input.getPosition(), input.getRemainingBytes()));
                  second.readValue(input);
                })
        .orElseThrow();
  }

  private static FieldReader compileScalar(Schema schema, Cell cell) {
    LogicalType logicalType = schema.getLogicalType();
    // Avro's parser ignores an invalid annotation, and with it the scale.
    if (logicalType == null
        && ("decimal".equals(schema.getProp(LogicalType.LOGICAL_TYPE_PROP))
            || ConnectTypes.DECIMAL_NAME.equals(schema.getProp(CONNECT_NAME_PROPERTY)))
        && schema.getType() != Schema.Type.STRING) {
      return _ -> {
        throw cell.createTypeError(
            schema.getType().getName() + " with an invalid decimal annotation");
      };
    }
    return switch (schema.getType()) {
      case BOOLEAN -> input -> cell.setBoolean(input.readBoolean());
      case INT, LONG -> compileInteger(schema, cell);
      case FLOAT -> input -> cell.setFloat(Float.intBitsToFloat(input.readInt()), true);
      case DOUBLE -> input -> cell.setFloat(Double.longBitsToDouble(input.readLong()), false);
      case ENUM -> input -> cell.setText(selectElement(schema.getEnumSymbols(), input));
      case STRING, BYTES, FIXED -> compileBytes(schema, cell);
      default -> _ -> {};
    };
  }

  private static FieldReader compileInteger(Schema schema, Cell cell) {
    TimeEncoding encoding =
        Optional.ofNullable(schema.getProp(LogicalType.LOGICAL_TYPE_PROP))
            .map(TimeEncoding::fromLogicalType)
            .or(
                () ->
                    Optional.ofNullable(schema.getProp(CONNECT_NAME_PROPERTY))
                        .map(TimeEncoding::fromConnectName))
            .orElse(null);
    if (encoding != null) {
      return input -> cell.setEncodedTime(input.readSignedVarLong(), encoding);
    }
    return schema.getType() == Schema.Type.INT
        ? input -> cell.setInt32(input.readSignedVarLong())
        : input -> cell.setInteger(input.readSignedVarLong(), true);
  }

  private static FieldReader compileBytes(Schema schema, Cell cell) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    return switch (schema.getLogicalType()) {
      case LogicalTypes.Decimal decimal ->
          input -> cell.readDecimal(input, readByteCount(schema, input), decimal.getScale());
      case LogicalTypes.BigDecimal _ ->
          input -> {
            ByteReader content = input.readSlice(readLength(input));
            ByteReader unscaled = content.readSlice(readLength(content));
            cell.readDecimal(unscaled, unscaled.getRemainingBytes(), content.readSignedVarLong());
          };
      case LogicalTypes.Uuid _ when isFixed ->
          input -> {
            long highBits = Long.reverseBytes(input.readLong());
            cell.setText(new UUID(highBits, Long.reverseBytes(input.readLong())).toString());
          };
      case null, default ->
          schema.getType() == Schema.Type.STRING
              ? input -> cell.readText(input, readLength(input))
              : input -> cell.readBytes(input, readByteCount(schema, input));
    };
  }

  private void skipValue(Schema schema, ByteReader input, int depth) throws InvalidRecordException {
    if (--remainingValueCount < 0 || depth > MAX_DEPTH) {
      throw new FormatException("it has too many empty or nested values");
    }
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN -> input.skipBytes(1);
      case INT, LONG, ENUM -> input.readVarLong();
      case FLOAT -> input.skipBytes(Float.BYTES);
      case DOUBLE -> input.skipBytes(Double.BYTES);
      case STRING, BYTES, FIXED -> input.skipBytes(readByteCount(schema, input));
      case UNION -> skipValue(selectElement(schema.getTypes(), input), input, depth + 1);
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          skipValue(field.schema(), input, depth + 1);
        }
      }
      case ARRAY ->
          readItems(input, (item, _) -> skipValue(schema.getElementType(), item, depth + 1));
      case MAP ->
          readItems(
              input,
              (item, _) -> {
                item.skipBytes(readLength(item));
                skipValue(schema.getValueType(), item, depth + 1);
              });
    }
  }

  /** A negative count of a block is followed by the block's size. */
  private static void readItems(ByteReader input, ItemReader reader) throws InvalidRecordException {
    long index = 0;
    for (long count; (count = input.readSignedVarLong()) != 0; ) {
      if (count < 0) {
        input.readVarLong();
      }
      for (long remainingCount = Math.abs(count); remainingCount != 0; remainingCount--) {
        reader.readItem(input, index++);
      }
    }
  }

  private static String readKey(ByteReader input) {
    int start = input.skipBytes(readLength(input));
    return Utf8.decodeRecord(input.getBuffer(), start, input.getPosition());
  }

  private static int readByteCount(Schema schema, ByteReader input) {
    return schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : readLength(input);
  }

  private static int readLength(ByteReader input) {
    return Math.clamp(input.readSignedVarLong(), -1, Integer.MAX_VALUE);
  }

  /** Reads an index, and returns that element. */
  static <T> T selectElement(List<T> elements, ByteReader input) {
    long index = input.readSignedVarLong();
    if (index < 0 || index >= elements.size()) {
      throw new FormatException(
          "index=%d is outside its %d choices".formatted(index, elements.size()));
    }
    return elements.get((int) index);
  }
}
