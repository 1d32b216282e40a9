package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.formats.ConnectTypes.FieldType;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Appends one JSON value to a batch as a record. Jackson parses what the fast path declines. */
final class JsonRecordParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build();
  private static final ObjectReader SCHEMA_READER =
      JsonMapper.shared()
          .reader()
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final String ARRAY_ERROR =
      "the record is not a JSON object; an array of records has the format application/json";
  private static final int MAX_COMPARED_KEYS = 64;

  /** Kafka Connect's JsonConverter writes this key beside the payload, with schemas.enable. */
  private static final String SCHEMA_KEY = "schema";

  private static final String PAYLOAD_KEY = "payload";

  private static final byte[] QUOTED_SCHEMA_KEY = ('"' + SCHEMA_KEY + '"').getBytes(UTF_8);

  private final BatchBuilder builder;
  private final ColumnNames names;
  private final FlatJsonScanner scanner;
  private final boolean readsPayload;
  private final List<String> undeclaredKeysWithValue = new ArrayList<>();

  /** The columns below a null, or beyond the end of an array. */
  private final BitSet nullColumns = new BitSet();

  /** The columns whose name is a nested key of the current record, and the key around each. */
  private final Map<Integer, String> misplacedColumns = new HashMap<>();

  /** The first error of the current record. */
  private @Nullable String error;

  /** Those of the current record. */
  private ConnectTypes types = ConnectTypes.NONE;

  /** Parses the current record again, which only a schema with conflicting branches needs. */
  private Supplier<JsonNode> treeReader = MissingNode::getInstance;

  private boolean isEnvelope;
  private boolean hasSchemaKey;
  private boolean hasNullPayload;
  private int nullEnvelopeRow = -1;

  /** {@code multiLine} says whether a record may contain line ends. */
  JsonRecordParser(BatchBuilder builder, boolean multiLine) {
    this.builder = builder;
    names = new ColumnNames(builder.getSource());
    readsPayload = names.isParentPath(PAYLOAD_KEY);
    scanner = new FlatJsonScanner(builder, names, multiLine);
  }

  /** Parses the line at {@code start} as one record, and returns the end of the line. */
  int parseLine(byte[] bytes, int start) {
    if (tryFastPath(bytes, start, bytes.length)
        && (scanner.getEnd() == bytes.length || Utf8.isLineEnd(bytes[scanner.getEnd()]))) {
      builder.finishSparseRow();
      return scanner.getEnd();
    }
    builder.clearRow();
    int end = Utf8.findLineEnd(bytes, start, bytes.length);
    parseRecord(bytes, start, end, ConnectTypes.NONE);
    return end;
  }

  /** Parses a range as one record. A syntax error rejects it. */
  void parseRecord(byte[] bytes, int start, int end, ConnectTypes schemaTypes) {
    types = schemaTypes;
    error = null;
    try {
      int valueEnd = readValue(bytes, start, end);
      if (error == null && Utf8.skipWhitespace(bytes, valueEnd, end) != end) {
        error = "text follows the JSON value; send one object on each line, without commas";
      }
    } catch (JacksonException cause) {
      error =
          start < end && bytes[start] == '['
              ? ARRAY_ERROR
              : "the record is not valid JSON: " + BatchParser.describeJsonError(cause);
    }
    finishRow();
  }

  /** Parses an array element and returns its end. Throws JacksonException on a syntax error. */
  int parseElement(byte[] bytes, int start) {
    error = null;
    int end = readValue(bytes, start, bytes.length);
    finishRow();
    return end;
  }

  /** Returns the last row that has had only a schema and a null payload, or -1. */
  int getNullEnvelopeRow() {
    return nullEnvelopeRow;
  }

  private boolean tryFastPath(byte[] bytes, int start, int limit) {
    return types.isEmpty()
        && scanner.scanObject(bytes, start, limit)
        && !(readsPayload && containsSchemaKey(bytes, start, scanner.getEnd()));
  }

  private static boolean containsSchemaKey(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      if (bytes[index] == '"' && Utf8.startsWith(bytes, index, end, QUOTED_SCHEMA_KEY)) {
        return true;
      }
    }
    return false;
  }

  private void finishRow() {
    if (error == null) {
      checkKeys();
      if (hasSchemaKey
          && hasNullPayload
          && undeclaredKeysWithValue.isEmpty()
          && IntStream.range(0, builder.getColumnCount()).noneMatch(builder::hasValue)) {
        nullEnvelopeRow = builder.getRowCount();
      }
      builder.finishSparseRow();
    } else {
      builder.finishInvalidRow(error);
    }
    types = ConnectTypes.NONE;
    hasSchemaKey = false;
    hasNullPayload = false;
    undeclaredKeysWithValue.clear();
    misplacedColumns.clear();
    nullColumns.clear();
  }

  private int readValue(byte[] bytes, int start, int limit) {
    if (tryFastPath(bytes, start, limit)) {
      return scanner.getEnd();
    }
    builder.clearRow();
    treeReader = () -> SCHEMA_READER.readTree(bytes, start, limit - start);
    int bareValueEnd = skipBareValue(bytes, start, limit);
    if (bareValueEnd > start) {
      error = "the record is not a JSON object";
      return bareValueEnd;
    }
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), bytes, start, limit - start)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        isEnvelope = readsPayload && readEnvelopeSchema(bytes, start, limit);
        readFields(parser, "");
      } else {
        error = ARRAY_ERROR;
        parser.skipChildren();
        parser.finishToken();
      }
      int end = start + (int) parser.currentLocation().getByteOffset();
      if (!Utf8.isValid(bytes, start, end)) {
        error = "the record is not valid UTF-8; save the input as UTF-8";
      }
      return end;
    }
  }

  /** Skips a number or literal, which Jackson accepts at the top level only before whitespace. */
  private static int skipBareValue(byte[] bytes, int start, int limit) {
    int end = start;
    while (end < limit
        && (Character.isLetterOrDigit(bytes[end]) || "+-.".indexOf(bytes[end]) >= 0)) {
      end++;
    }
    return end;
  }

  /** Returns whether the object has a schema, which may also follow its payload. */
  private boolean readEnvelopeSchema(byte[] bytes, int start, int limit) {
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), bytes, start, limit - start)) {
      parser.nextToken();
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        if (parser.nextToken() == JsonToken.START_OBJECT && key.equals(SCHEMA_KEY)) {
          types = ConnectTypes.fromEnvelopeSchema(SCHEMA_READER.readTree(parser));
          return true;
        }
        parser.skipChildren();
      }
    }
    return false;
  }

  private void checkKeys() {
    if (undeclaredKeysWithValue.isEmpty() && misplacedColumns.isEmpty()) {
      return;
    }
    BitSet absentColumns = new BitSet();
    for (int column = 0; column < builder.getColumnCount(); column++) {
      absentColumns.set(column, !builder.hasValue(column));
    }
    if (absentColumns.isEmpty()) {
      return;
    }
    absentColumns.andNot(nullColumns);
    RecordKeys keys = new RecordKeys(absentColumns, undeclaredKeysWithValue, misplacedColumns);
    builder.checkKeys(rules -> keys.findError(builder.getSource(), rules));
  }

  /** Reads the rest of an object. {@code pathPrefix} is empty, or its path and a dot. */
  private void readFields(JsonParser parser, String pathPrefix) {
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      readField(parser, pathPrefix, key);
    }
  }

  /** Reads the value at the current token. The key of an array's element is its index. */
  private void readField(JsonParser parser, String pathPrefix, String key) {
    String path = pathPrefix.isEmpty() ? key : pathPrefix + key;
    int column = names.findColumn(path);
    if (column == ColumnNames.UNDECLARED) {
      if (!pathPrefix.isEmpty()) {
        checkNestedKey(key, pathPrefix.substring(0, pathPrefix.length() - 1));
      }
      readUndeclaredField(parser, path);
      return;
    }
    if (error == null) {
      try {
        appendValue(parser, column);
      } catch (InvalidRecordException cause) {
        error = cause.getMessage();
      }
    }
    parser.skipChildren();
  }

  private void readUndeclaredField(JsonParser parser, String path) {
    JsonToken token = parser.currentToken();
    hasSchemaKey |= path.equals(SCHEMA_KEY);
    if (names.isParentPath(path)) {
      if (token == JsonToken.START_OBJECT) {
        readFields(parser, path + ".");
        return;
      }
      if (token == JsonToken.START_ARRAY && names.isArrayPath(path)) {
        readElements(parser, path);
        return;
      }
      if (token == JsonToken.VALUE_NULL) {
        hasNullPayload |= path.equals(PAYLOAD_KEY);
        names.listNestedColumns(path).forEach(nullColumns::set);
        return;
      }
    }
    if (isEnvelope && path.equals(SCHEMA_KEY)) {
      parser.skipChildren();
      return;
    }
    if (token != JsonToken.VALUE_NULL && undeclaredKeysWithValue.size() < MAX_COMPARED_KEYS) {
      undeclaredKeysWithValue.add(path);
    }
    for (int depth = token.isStructStart() ? 1 : 0; depth > 0; ) {
      JsonToken nested = parser.nextToken();
      depth += nested.isStructStart() ? 1 : nested.isStructEnd() ? -1 : 0;
      if (nested == JsonToken.PROPERTY_NAME) {
        checkNestedKey(parser.currentName(), path);
      }
    }
  }

  private void readElements(JsonParser parser, String path) {
    BitSet columnsBeyondEnd = new BitSet();
    names.listNestedColumns(path).forEach(columnsBeyondEnd::set);
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      names.listNestedColumns(path + "." + index).forEach(columnsBeyondEnd::clear);
      readField(parser, path + ".", Integer.toString(index));
    }
    nullColumns.or(columnsBeyondEnd);
  }

  private void checkNestedKey(String key, String enclosingPath) {
    int column = names.findColumn(key);
    if (column != ColumnNames.UNDECLARED) {
      misplacedColumns.putIfAbsent(column, enclosingPath);
    }
  }

  private void appendValue(JsonParser parser, int column) throws InvalidRecordException {
    if (builder.hasValue(column)) {
      throw new InvalidRecordException("the record has the key " + getName(column) + " twice");
    }
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      builder.getVector(column).appendNull();
      return;
    }
    if (!types.isEmpty() && tryAppendTyped(parser, column)) {
      return;
    }
    if (parser.currentToken().isStructStart()) {
      throw new InvalidRecordException(getName(column) + " is an object or array, not a value");
    }
    String text = parser.getString();
    if (hasUnpairedSurrogate(text)) {
      throw new InvalidRecordException(getName(column) + " has an unpaired surrogate escape");
    }
    byte[] bytes = text.getBytes(UTF_8);
    builder.appendText(column, bytes, 0, bytes.length);
  }

  /** Returns false if the value means what its text says. */
  private boolean tryAppendTyped(JsonParser parser, int column) throws InvalidRecordException {
    FieldType type = selectType(parser, column);
    if (type.equals(FieldType.PLAIN)) {
      return false;
    }
    if (type.timeEncoding() instanceof TimeEncoding encoding) {
      new Cell(builder, column).setEncodedTime(parser.getLongValue(), encoding);
      return true;
    }
    if (type.name().equals(ConnectTypes.VARIABLE_DECIMAL_NAME)) {
      JsonNode decimal = SCHEMA_READER.readTree(parser);
      if (!decimal.path("scale").isInt() || !decimal.path("value").isString()) {
        throw new InvalidRecordException(
            getName(column) + " is a VariableScaleDecimal without its scale or its value");
      }
      appendDecimal(column, decimal.path("value").asString(), decimal.path("scale").asInt());
      return true;
    }
    appendDecimal(column, parser.getString(), type.scale());
    return true;
  }

  /** Returns the type by which to read the current token. Throws unless the schema decides it. */
  private FieldType selectType(JsonParser parser, int column) throws InvalidRecordException {
    String name = getName(column);
    FieldType type = findCommonType(types.listTypes(name), parser, column);
    if (type == null) {
      type = findCommonType(types.listTypes(name, treeReader.get()), parser, column);
    }
    if (type == null || type.equals(FieldType.UNKNOWN)) {
      throw new InvalidRecordException(
          name
              + " has no single Kafka Connect type in the branches of its schema that the record"
              + " may match; give each branch a const or required property");
    }
    return type;
  }

  /** Returns null if {@code candidates} read the current token differently. */
  private @Nullable FieldType findCommonType(
      List<FieldType> candidates, JsonParser parser, int column) {
    FieldType common = null;
    for (FieldType candidate : candidates) {
      FieldType type = changesValue(candidate, parser, column) ? candidate : FieldType.PLAIN;
      if (common != null && !common.equals(type)) {
        return null;
      }
      common = type;
    }
    return common;
  }

  private boolean changesValue(FieldType type, JsonParser parser, int column) {
    JsonToken token = parser.currentToken();
    if (type.timeEncoding() != null) {
      return token == JsonToken.VALUE_NUMBER_INT
          && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
          && builder.getParser(column).getColumn().type().kind() == ColumnType.Kind.TIMESTAMP;
    }
    return switch (type.name()) {
      case ConnectTypes.DECIMAL_NAME -> token == JsonToken.VALUE_STRING;
      case ConnectTypes.VARIABLE_DECIMAL_NAME -> token == JsonToken.START_OBJECT;
      default -> true;
    };
  }

  private void appendDecimal(int column, String base64, int scale) throws InvalidRecordException {
    byte[] unscaled;
    try {
      unscaled = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException _) {
      throw builder.getParser(column).describeError(base64, "is not a decimal in Base64");
    }
    new Cell(builder, column).readDecimal(new ByteReader(unscaled), unscaled.length, scale);
  }

  /** Encoding would replace such a character with '?', and so merge distinct keys. */
  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return !UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }

  private String getName(int column) {
    return builder.getParser(column).getColumn().name();
  }
}
