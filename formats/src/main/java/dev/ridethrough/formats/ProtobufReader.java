package dev.ridethrough.formats;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.WireFormat;
import com.google.protobuf.WrappersProto;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.ColumnType;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Appends the declared fields of one Protobuf message type, and skips the others. A dynamic message
 * would build every field as an object.
 */
final class ProtobufReader implements FieldReader {
  private static final int MAX_DEPTH = 100;
  private static final int TAG_TYPE_BITS = 3;
  private static final String DECIMAL_TYPE = "confluent.type.Decimal";

  private static final TimeEncoding DATE_ENCODING =
      new TimeEncoding("google.type.Date", TimeUnit.DAYS, true);

  /** Gives a column the value that a message omits. */
  private interface DefaultSetter {
    void setIfAbsent() throws InvalidRecordException;
  }

  private final RecordTarget target;
  private final Int2ObjectMap<FieldReader> readersByTag = new Int2ObjectOpenHashMap<>();
  private final List<DefaultSetter> defaultSetters = new ArrayList<>();

  /** The elements so far of each repeated field in the current message. */
  private final List<int[]> elementCounts = new ArrayList<>();

  /** {@code paths} returns null for a field that is no part of the record. */
  private ProtobufReader(
      Descriptor type, Function<FieldDescriptor, @Nullable String> paths, RecordTarget target) {
    this.target = target;
    for (FieldDescriptor field : type.getFields()) {
      String path = paths.apply(field);
      if (path == null) {
        continue;
      }
      if (!target.isDeclared(path)) {
        target.bindColumn(path);
      } else if (field.getType() == FieldDescriptor.Type.GROUP) {
        target.bindNestedColumns(path);
        readersByTag.put(
            computeTag(field),
            FieldReader.createRefusal(
                path
                    + " has the group encoding, which is not supported; use a length-prefixed"
                    + " message"));
      } else if (hasUnknownType(field, path)) {
        target.refuseSchema(
            "%s is of type %s, which the registry does not define; register its file as a reference"
                .formatted(path, field.getMessageType().getFullName()));
      } else if (field.isRepeated()) {
        addRepeatedField(field, path);
      } else {
        readersByTag.put(computeTag(field), compileValue(field, path));
        addDefault(field, path);
      }
    }
    type.getRealOneofs().forEach(oneof -> addOneof(oneof.getFields(), paths));
  }

  /**
   * Returns a reader of the registry's message indexes, and of the message that they select. {@code
   * path} is empty for a record, and else the column of the message's only field.
   */
  static FieldReader compileFile(FileDescriptor file, String path, BatchBuilder builder) {
    Map<Descriptor, FieldReader> readers = new HashMap<>();
    List<Descriptor> topLevelTypes = file.getMessageTypes();
    Function<Descriptor, FieldReader> compiler =
        type -> {
          RecordTarget target = new RecordTarget(builder);
          if (!path.isEmpty() && type.getFields().size() != 1) {
            return FieldReader.createRefusal(MessageParser.COMPOSITE_KEY_ERROR);
          }
          return target.createRecordReader(
              path.isEmpty()
                  ? compileMessage(type, "", target)
                  : new ProtobufReader(type, _ -> path, target));
        };
    return input -> {
      // The usual indexes, [0], are written as a count of 0, which also reads as that index.
      long indexCount = input.readSignedVarLong();
      Descriptor type =
          AvroReader.selectElement(
              topLevelTypes, indexCount == 0 ? new ByteReader(new byte[1]) : input);
      for (long level = 1; level < indexCount; level++) {
        type = AvroReader.selectElement(type.getNestedTypes(), input);
      }
      readers.computeIfAbsent(type, compiler).readValue(input);
    };
  }

  @Override
  public void readValue(ByteReader input) throws InvalidRecordException {
    for (int[] count : elementCounts) {
      count[0] = 0;
    }
    while (input.getRemainingBytes() > 0) {
      int tag = (int) input.readVarLong();
      FieldReader reader = readersByTag.get(tag);
      if (reader == null) {
        skipField(input, tag, 0);
      } else {
        reader.readValue(input);
      }
    }
    for (DefaultSetter setter : defaultSetters) {
      setter.setIfAbsent();
    }
  }

  private static FieldReader compileMessage(Descriptor type, String path, RecordTarget target) {
    List<String> names =
        target.selectFieldNames(
            path, type.getFields().stream().map(FieldDescriptor::getName).toList());
    return new ProtobufReader(
        type,
        field ->
            names.contains(field.getName()) ? RecordTarget.joinPath(path, field.getName()) : null,
        target);
  }

  private boolean hasUnknownType(FieldDescriptor field, String path) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().isPlaceholder()
        && (!field.getMessageType().getFullName().equals(DECIMAL_TYPE)
            || (target.isParent(path) && !field.isRepeated()));
  }

  private FieldReader compileValue(FieldDescriptor field, String path) {
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      FieldReader content = compileContent(field.getMessageType(), path);
      return input -> content.readValue(input.readSlice(input.readVarInt()));
    }
    Cell cell = target.bindColumn(path);
    return cell == null ? compileSkip(field) : compileScalar(field, cell);
  }

  private FieldReader compileContent(Descriptor type, String path) {
    if (target.isParent(path)) {
      return compileMessage(type, path, target);
    }
    if (type.getFile().getName().equals(WrappersProto.getDescriptor().getName())) {
      return new ProtobufReader(type, _ -> path, target);
    }
    Cell cell = Objects.requireNonNull(target.bindColumn(path));
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" -> input -> readTimestamp(input, cell);
      case "google.type.Date" -> input -> readDate(input, cell);
      case DECIMAL_TYPE -> input -> readDecimal(input, cell);
      default -> target.refuseCompound(path, type.getFullName());
    };
  }

  private static FieldReader compileScalar(FieldDescriptor field, Cell cell) {
    return switch (field.getType()) {
      case DOUBLE -> input -> cell.setFloat(Double.longBitsToDouble(input.readLong()), false);
      case FLOAT -> input -> cell.setFloat(Float.intBitsToFloat(input.readInt()), true);
      case BOOL -> input -> cell.setBoolean(input.readVarLong() != 0);
      case STRING -> input -> cell.readText(input, input.readVarInt());
      case BYTES -> input -> cell.readBytes(input, input.readVarInt());
      case ENUM -> input -> setEnum(field, (int) input.readVarLong(), cell);
      case INT32, SINT32, UINT32, FIXED32, SFIXED32 -> {
        ToLongFunction<ByteReader> integer = selectIntegerReader(field);
        yield input -> cell.setInt32(integer.applyAsLong(input));
      }
      default -> {
        ToLongFunction<ByteReader> integer = selectIntegerReader(field);
        boolean isSigned = isSigned(field);
        yield input -> cell.setInteger(integer.applyAsLong(input), isSigned);
      }
    };
  }

  private static ToLongFunction<ByteReader> selectIntegerReader(FieldDescriptor field) {
    return switch (field.getType()) {
      case INT32 -> input -> (int) input.readVarLong();
      case UINT32 -> input -> Integer.toUnsignedLong((int) input.readVarLong());
      case SINT32, SINT64 -> ByteReader::readSignedVarLong;
      case FIXED32 -> input -> Integer.toUnsignedLong(input.readInt());
      case SFIXED32 -> ByteReader::readInt;
      case FIXED64, SFIXED64 -> ByteReader::readLong;
      default -> ByteReader::readVarLong;
    };
  }

  private static boolean isSigned(FieldDescriptor field) {
    return switch (field.getType()) {
      case UINT32, UINT64, FIXED32, FIXED64 -> false;
      default -> true;
    };
  }

  /** An omitted event time stays NULL, since its default would put the record in 1970. */
  private void addDefault(FieldDescriptor field, String path) {
    boolean hasDefault =
        field.getJavaType() != FieldDescriptor.JavaType.MESSAGE
            && field.getRealContainingOneof() == null
            && (!field.hasPresence()
                || (field.isRequired() && field.hasDefaultValue())
                || field.getContainingType().getOptions().getMapEntry());
    Cell cell = hasDefault ? target.bindColumn(path) : null;
    if (cell != null && !cell.isEventTime()) {
      defaultSetters.add(
          () -> {
            if (!cell.hasValue()) {
              setDefault(field, cell);
            }
          });
    }
  }

  private static void setDefault(FieldDescriptor field, Cell cell) throws InvalidRecordException {
    switch (field.getDefaultValue()) {
      case Boolean value -> cell.setBoolean(value);
      case Float value -> cell.setFloat(value, true);
      case Double value -> cell.setFloat(value, false);
      case Integer value when !isSigned(field) ->
          cell.setInteger(Integer.toUnsignedLong(value), true);
      case Number value -> cell.setInteger(value.longValue(), isSigned(field));
      case EnumValueDescriptor value -> setEnum(field, value.getNumber(), cell);
      case ByteString value -> cell.readText(new ByteReader(value.toByteArray()), value.size());
      case Object value -> cell.setText(value.toString());
    }
  }

  private static void setEnum(FieldDescriptor field, int number, Cell cell)
      throws InvalidRecordException {
    EnumValueDescriptor value = field.getEnumType().findValueByNumber(number);
    if (value != null && cell.isOfKind(ColumnType.Kind.VARCHAR)) {
      cell.setText(value.getName());
    } else {
      cell.setInteger(number, true);
    }
  }

  /** Of several members of a oneof in one message, the last counts. */
  private void addOneof(
      List<FieldDescriptor> members, Function<FieldDescriptor, @Nullable String> paths) {
    for (FieldDescriptor member : members) {
      List<Runnable> erasers =
          members.stream()
              .filter(other -> other != member && readersByTag.containsKey(computeTag(other)))
              .map(other -> target.createEraser(Objects.requireNonNull(paths.apply(other))))
              .toList();
      FieldReader reader = readersByTag.getOrDefault(computeTag(member), compileSkip(member));
      readersByTag.put(
          computeTag(member),
          input -> {
            erasers.forEach(Runnable::run);
            reader.readValue(input);
          });
    }
  }

  private void addRepeatedField(FieldDescriptor field, String path) {
    int lengthTag = field.getNumber() << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    FieldReader element;
    if (!target.isParent(path)) {
      element = target.refuseCompound(path, field.isMapField() ? "map" : "repeated");
    } else {
      FieldDescriptor item =
          field.isMapField() ? field.getMessageType().findFieldByNumber(2) : field;
      target
          .listItemPaths(
              path, field.isMapField(), item.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
          .forEach(itemPath -> compileValue(item, itemPath));
      element = field.isMapField() ? compileEntry(field, path) : compileElement(field, path);
    }
    readersByTag.put(computeTag(field), element);
    if (field.isPackable()) {
      readersByTag.put(
          lengthTag,
          input -> {
            ByteReader elements = input.readSlice(input.readVarInt());
            while (elements.getRemainingBytes() > 0) {
              element.readValue(elements);
            }
          });
    }
  }

  private FieldReader compileElement(FieldDescriptor field, String path) {
    int[] count = {0};
    elementCounts.add(count);
    Map<String, FieldReader> readers = new HashMap<>();
    FieldReader skip = compileSkip(field);
    return input -> {
      String elementPath = RecordTarget.joinPath(path, Integer.toString(count[0]++));
      (target.isDeclared(elementPath)
              ? readers.computeIfAbsent(elementPath, _ -> compileValue(field, elementPath))
              : skip)
          .readValue(input);
    };
  }

  private FieldReader compileEntry(FieldDescriptor field, String path) {
    Descriptor type = field.getMessageType();
    FieldDescriptor keyField = type.findFieldByNumber(1);
    Map<String, FieldReader> readers = new HashMap<>();
    return input -> {
      ByteReader entry = input.readSlice(input.readVarInt());
      String key = formatKey(keyField, findField(entry, computeTag(keyField)));
      String entryPath = RecordTarget.joinPath(path, key);
      if (target.isDeclared(entryPath)) {
        target.checkMapKey(entryPath);
        readers
            .computeIfAbsent(
                ColumnNames.normalizeName(key),
                _ -> new ProtobufReader(type, each -> each == keyField ? null : entryPath, target))
            .readValue(entry);
      }
    };
  }

  private static String formatKey(FieldDescriptor field, ByteReader input) {
    if (field.getType() == FieldDescriptor.Type.STRING) {
      int start = input.skipBytes(input.readVarInt());
      return Utf8.decodeRecord(input.getBuffer(), start, input.getPosition());
    }
    long key = selectIntegerReader(field).applyAsLong(input);
    if (field.getType() == FieldDescriptor.Type.BOOL) {
      return Boolean.toString(key != 0);
    }
    return isSigned(field) ? Long.toString(key) : Long.toUnsignedString(key);
  }

  private static void readTimestamp(ByteReader input, Cell cell) throws InvalidRecordException {
    long seconds = findField(input, 1 << TAG_TYPE_BITS).readVarLong();
    int nanos = (int) findField(input, 2 << TAG_TYPE_BITS).readVarLong();
    long millis =
        Math.clamp(seconds, -1L << 50, 1L << 50) * 1_000 + Math.floorDiv(nanos, 1_000_000);
    if (cell.isOfKind(ColumnType.Kind.TIMESTAMP)) {
      cell.setTime(millis, false);
    } else {
      cell.setInteger(millis, true);
    }
  }

  private static void readDate(ByteReader input, Cell cell) throws InvalidRecordException {
    int year = (int) findField(input, 1 << TAG_TYPE_BITS).readVarLong();
    int month = (int) findField(input, 2 << TAG_TYPE_BITS).readVarLong();
    int day = (int) findField(input, 3 << TAG_TYPE_BITS).readVarLong();
    try {
      // The year 0 marks a date without a year.
      LocalDate date = LocalDate.of(ChronoField.YEAR_OF_ERA.checkValidIntValue(year), month, day);
      cell.setEncodedTime(date.toEpochDay(), DATE_ENCODING);
    } catch (DateTimeException _) {
      throw cell.createTypeError(
          "google.type.Date with year=%d, month=%d and day=%d".formatted(year, month, day));
    }
  }

  private static void readDecimal(ByteReader input, Cell cell) throws InvalidRecordException {
    ByteReader value = findField(input, 1 << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    int scale = (int) findField(input, 3 << TAG_TYPE_BITS).readVarLong();
    cell.readDecimal(value, value.readVarInt(), scale);
  }

  /** Returns a reader at the last value with {@code tag}, or at a zero. {@code message} stays. */
  private static ByteReader findField(ByteReader message, int tag) {
    byte[] bytes = message.getBuffer();
    ByteReader input = new ByteReader(bytes, message.getPosition(), message.getRemainingBytes());
    ByteReader value = null;
    while (input.getRemainingBytes() > 0) {
      int fieldTag = (int) input.readVarLong();
      if (fieldTag == tag) {
        value = new ByteReader(bytes, input.getPosition(), input.getRemainingBytes());
      }
      skipField(input, fieldTag, 0);
    }
    return value == null ? new ByteReader(new byte[Long.BYTES]) : value;
  }

  private static FieldReader compileSkip(FieldDescriptor field) {
    int tag = computeTag(field);
    return input -> skipField(input, tag, 0);
  }

  private static void skipField(ByteReader input, int tag, int depth) {
    if (WireFormat.getTagFieldNumber(tag) == 0 || depth > MAX_DEPTH) {
      throw new FormatException("it has a field with number 0, or too many nested groups");
    }
    int wireType = WireFormat.getTagWireType(tag);
    switch (wireType) {
      case WireFormat.WIRETYPE_VARINT -> input.readVarLong();
      case WireFormat.WIRETYPE_FIXED64 -> input.skipBytes(Long.BYTES);
      case WireFormat.WIRETYPE_FIXED32 -> input.skipBytes(Integer.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> input.skipBytes(input.readVarInt());
      case WireFormat.WIRETYPE_START_GROUP -> {
        int endTag = tag - wireType + WireFormat.WIRETYPE_END_GROUP;
        for (int nestedTag; (nestedTag = (int) input.readVarLong()) != endTag; ) {
          skipField(input, nestedTag, depth + 1);
        }
      }
      default -> throw new FormatException("it has a field with wire type " + wireType);
    }
  }

  private static int computeTag(FieldDescriptor field) {
    return field.getNumber() << TAG_TYPE_BITS | field.getLiteType().getWireType();
  }
}
