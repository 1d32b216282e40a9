package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/** Appends one JSON value to a batch as a record. Jackson parses what the fast path declines. */
final class JsonRecordParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build();
  private static final String ARRAY_ERROR =
      "the record is not a JSON object; an array of records has the format application/json";
  private static final int MAX_COMPARED_KEYS = 64;

  private final BatchBuilder builder;
  private final ColumnNames names;
  private final FlatJsonScanner scanner;
  private final List<String> undeclaredKeys = new ArrayList<>();

  /** The columns whose name is a nested key of the current record, and the key around each. */
  private final Map<Integer, String> misplacedColumns = new HashMap<>();

  /** The first error of the current record. */
  private @Nullable String error;

  /** {@code multiLine} says whether a record may contain line ends. */
  JsonRecordParser(BatchBuilder builder, boolean multiLine) {
    this.builder = builder;
    names = new ColumnNames(builder.getSource());
    scanner = new FlatJsonScanner(builder, names, multiLine);
  }

  /** Parses the line at {@code start} as one record, and returns the end of the line. */
  int parseLine(byte[] bytes, int start) {
    if (scanner.scanObject(bytes, start, bytes.length)
        && (scanner.getEnd() == bytes.length || Utf8.isLineEnd(bytes[scanner.getEnd()]))) {
      builder.finishSparseRow();
      return scanner.getEnd();
    }
    builder.clearRow();
    int end = Utf8.findLineEnd(bytes, start, bytes.length);
    parseRecord(bytes, start, end);
    return end;
  }

  /** Parses a range as one record. A syntax error rejects it. */
  void parseRecord(byte[] bytes, int start, int end) {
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

  private void finishRow() {
    if (error == null) {
      builder.finishSparseRow();
    } else {
      builder.finishInvalidRow(error);
    }
  }

  private int readValue(byte[] bytes, int start, int limit) {
    if (scanner.scanObject(bytes, start, limit)) {
      return scanner.getEnd();
    }
    builder.clearRow();
    int bareValueEnd = skipBareValue(bytes, start, limit);
    if (bareValueEnd > start) {
      error = "the record is not a JSON object";
      return bareValueEnd;
    }
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), bytes, start, limit - start)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        readRecord(parser);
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

  private void readRecord(JsonParser parser) {
    undeclaredKeys.clear();
    misplacedColumns.clear();
    readFields(parser, "");
    boolean lacksColumn = false;
    for (int column = 0; error == null && column < builder.getColumnCount(); column++) {
      if (!builder.hasValue(column)) {
        lacksColumn = true;
        error = findMissingKeyError(column);
      }
    }
    if (lacksColumn && error == null) {
      builder.addUndeclaredKeys(undeclaredKeys);
    }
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
    if (names.isParentPath(path)) {
      if (token == JsonToken.START_OBJECT) {
        readFields(parser, path + ".");
        return;
      }
      if (token == JsonToken.START_ARRAY && names.isArrayPath(path)) {
        for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
          readField(parser, path + ".", Integer.toString(index));
        }
        return;
      }
      if (token == JsonToken.VALUE_NULL) {
        return;
      }
    }
    if (undeclaredKeys.size() < MAX_COMPARED_KEYS) {
      undeclaredKeys.add(path);
    }
    for (int depth = token.isStructStart() ? 1 : 0; depth > 0; ) {
      JsonToken nested = parser.nextToken();
      depth += nested.isStructStart() ? 1 : nested.isStructEnd() ? -1 : 0;
      if (nested == JsonToken.PROPERTY_NAME) {
        checkNestedKey(parser.currentName(), path);
      }
    }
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
    if (parser.currentToken().isStructStart()) {
      throw new InvalidRecordException(getName(column) + " is an object or array, not a value");
    }
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      builder.getVector(column).appendNull();
      return;
    }
    String text = parser.getString();
    if (hasUnpairedSurrogate(text)) {
      throw new InvalidRecordException(getName(column) + " has an unpaired surrogate escape");
    }
    byte[] bytes = text.getBytes(UTF_8);
    builder.appendText(column, bytes, 0, bytes.length);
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

  /** Returns an error if the record seems to have the value of {@code column} under another key. */
  private @Nullable String findMissingKeyError(int column) {
    String enclosingPath = misplacedColumns.get(column);
    if (enclosingPath != null) {
      return ("the record has the key %s only inside %s; move it to the top level, name the column"
              + " by its path (parent.%1$s), or add \"%1$s\": null")
          .formatted(getName(column), Utf8.quoteText(enclosingPath));
    }
    for (String key : undeclaredKeys) {
      if (names.resemblesColumn(key, column)) {
        return "the record is missing the key %s but has %s; rename that key, or add \"%1$s\": null"
            .formatted(getName(column), Utf8.quoteText(key));
      }
    }
    return null;
  }

  private String getName(int column) {
    return builder.getParser(column).getColumn().name();
  }
}
