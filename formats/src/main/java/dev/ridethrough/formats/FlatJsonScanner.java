package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for JSON: a valid object without escapes, exponents or empty containers. Records of
 * one body nearly always repeat their keys in one order, so the bytes before each value are
 * compared with those of the previous record instead of being parsed. It declines every other
 * record.
 */
final class FlatJsonScanner {
  private static final int MAX_FIELD_COUNT = 1024;
  private static final int MAX_DEPTH = 16;
  private static final int MAX_PATH_LENGTH = 256;
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  private final BatchBuilder builder;
  private final PlainValueScanner[] scanners;
  private final ColumnNames names;
  private final boolean multiLine;
  private final NumberScanner number = new NumberScanner();

  /** Each continues the scope of the one before. */
  private JsonFieldPrefix[] prefixes = {};

  private int position;

  FlatJsonScanner(BatchBuilder builder, ColumnNames names, boolean multiLine) {
    this.multiLine = multiLine;
    this.builder = builder;
    this.names = names;
    scanners = PlainValueScanner.createScanners(builder);
  }

  /** Returns the index after the object that {@link #scanObject} accepted. */
  int getEnd() {
    return position;
  }

  /**
   * Appends the values of the object at {@code start} to the current row, and returns true. After
   * false, the row must be cleared.
   */
  boolean scanObject(byte[] bytes, int start, int limit) {
    position = start;
    int undeclaredCount = 0;
    for (int field = 0; field < MAX_FIELD_COUNT; field++) {
      field = scanPlainFields(bytes, limit, field);
      if (field > 0 && skipRecordEnd(bytes, limit, prefixes[field - 1].getScope())) {
        // With both a missing column and an undeclared key, the key may be a misspelling.
        return undeclaredCount == 0 || field - undeclaredCount == builder.getColumnCount();
      }
      JsonFieldPrefix prefix =
          field < prefixes.length
                  && prefixes[field].isAt(bytes, position, limit)
                  && !isContainer(bytes, position + prefixes[field].getLength(), limit)
              ? prefixes[field]
              : parsePrefix(bytes, limit, field);
      if (prefix == null) {
        return false;
      }
      position += prefix.getLength();
      if (!scanValue(bytes, limit, prefix.getColumn())) {
        return false;
      }
      undeclaredCount += prefix.getColumn() == ColumnNames.UNDECLARED ? 1 : 0;
    }
    return false;
  }

  /**
   * Appends the fields from {@code firstField} on that have a known prefix and a plain value, and
   * returns the index of the next field. It is the inner loop; see journal/text-parsers.md.
   */
  private int scanPlainFields(byte[] bytes, int limit, int firstField) {
    JsonFieldPrefix[] knownPrefixes = prefixes;
    int rowCount = builder.getRowCount();
    int start = position;
    int field = firstField;
    for (; field < knownPrefixes.length; field++) {
      JsonFieldPrefix prefix = knownPrefixes[field];
      // Words are loaded beyond the limit, so that the last fields of a Kafka message qualify too.
      if (prefix.getColumn() == ColumnNames.UNDECLARED
          || !prefix.isAt(bytes, start, bytes.length)) {
        break;
      }
      PlainValueScanner scanner = scanners[prefix.getColumn()];
      if (scanner.vector.getRowCount() > rowCount) {
        break;
      }
      int valueStart = start + prefix.getLength();
      int end;
      if (scanner.isText) {
        end = appendPlainText(scanner, bytes, valueStart, limit);
      } else {
        end = scanner.scanNumber(bytes, valueStart);
        if (end == PlainValueScanner.DECLINED || end >= limit) {
          break;
        }
        scanner.appendNumber();
      }
      if (end == PlainValueScanner.DECLINED) {
        break;
      }
      start = end;
    }
    position = start;
    return field;
  }

  /** Returns the index after the closing quote, or {@link PlainValueScanner#DECLINED}. */
  private static int appendPlainText(
      PlainValueScanner scanner, byte[] bytes, int start, int limit) {
    int end = PlainValueScanner.scanText(bytes, start + 1, (byte) '"');
    if (end == PlainValueScanner.DECLINED
        || !isByte(bytes, end, limit, '"')
        || bytes[start] != '"') {
      return PlainValueScanner.DECLINED;
    }
    scanner.vector.appendText(bytes, start + 1, end - start - 1);
    return end + 1;
  }

  /** Advances over the brackets that close {@code scope} and all around it, if they follow. */
  private boolean skipRecordEnd(byte[] bytes, int limit, JsonScope scope) {
    int index = position;
    for (JsonScope open = scope; open != null; open = open.parent()) {
      index = skipSpaces(bytes, index, limit);
      if (!isByte(bytes, index++, limit, open.getClosingBracket())) {
        return false;
      }
    }
    position = index;
    return true;
  }

  private @Nullable JsonFieldPrefix parsePrefix(byte[] bytes, int limit, int field) {
    JsonScope scope = field == 0 ? JsonScope.RECORD : prefixes[field - 1].getScope();
    int index = skipSpaces(bytes, position, limit);
    while (scope.parent() != null && isByte(bytes, index, limit, scope.getClosingBracket())) {
      scope = scope.parent();
      index = skipSpaces(bytes, index + 1, limit);
    }
    if (!isByte(bytes, index, limit, field == 0 ? '{' : ',')) {
      return null;
    }
    for (scope = scope.advanceElement(); scope.depth() <= MAX_DEPTH; ) {
      index = skipSpaces(bytes, index + 1, limit);
      String key;
      if (scope.isArray()) {
        key = Integer.toString(scope.elementIndex());
      } else {
        int nameEnd =
            isByte(bytes, index, limit, '"') ? findStringEnd(bytes, index + 1, limit) : limit;
        int colon = skipSpaces(bytes, nameEnd + 1, limit);
        if (!isByte(bytes, nameEnd, limit, '"')
            || !isByte(bytes, colon, limit, ':')
            || !Utf8.isValid(bytes, index, nameEnd)) {
          return null;
        }
        key = Utf8.decodeText(bytes, index + 1, nameEnd);
        index = skipSpaces(bytes, colon + 1, limit);
      }
      String path = scope.pathPrefix() + key;
      int column = names.findColumn(path);
      if (!isContainer(bytes, index, limit)) {
        return storePrefix(
            field, new JsonFieldPrefix(Arrays.copyOfRange(bytes, position, index), column, scope));
      }
      if (column != ColumnNames.UNDECLARED || path.length() > MAX_PATH_LENGTH) {
        return null;
      }
      scope = scope.openChild(path, bytes[index] == '[');
    }
    return null;
  }

  private JsonFieldPrefix storePrefix(int field, JsonFieldPrefix prefix) {
    if (field == prefixes.length || !prefixes[field].getScope().equals(prefix.getScope())) {
      prefixes = Arrays.copyOf(prefixes, field + 1);
    }
    prefixes[field] = prefix;
    return prefix;
  }

  private static boolean isContainer(byte[] bytes, int index, int limit) {
    return isByte(bytes, index, limit, '{') || isByte(bytes, index, limit, '[');
  }

  private boolean scanValue(byte[] bytes, int limit, int column) {
    boolean declared = column != ColumnNames.UNDECLARED;
    if (position == limit || (declared && builder.hasValue(column))) {
      return false;
    }
    int start = position;
    if (bytes[start] == '"') {
      int end = findStringEnd(bytes, start + 1, limit);
      position = end + 1;
      return isByte(bytes, end, limit, '"') && tryAppendText(column, bytes, start + 1, end);
    }
    if (number.scanNumber(bytes, start, limit)) {
      position = number.getEnd();
      return !declared
          || builder.tryAppendNumber(column, number)
          || tryAppendText(column, bytes, start, position);
    }
    if (skipLiteral(bytes, limit, NULL)) {
      if (declared) {
        builder.getVector(column).appendNull();
      }
      return true;
    }
    return (skipLiteral(bytes, limit, TRUE) || skipLiteral(bytes, limit, FALSE))
        && tryAppendText(column, bytes, start, position);
  }

  private boolean tryAppendText(int column, byte[] bytes, int start, int end) {
    if (column == ColumnNames.UNDECLARED) {
      return Utf8.isValid(bytes, start, end);
    }
    try {
      builder.appendText(column, bytes, start, end);
      return true;
    } catch (InvalidRecordException _) {
      return false;
    }
  }

  private boolean skipLiteral(byte[] bytes, int limit, byte[] literal) {
    boolean matches = Utf8.startsWith(bytes, position, limit, literal);
    position += matches ? literal.length : 0;
    return matches;
  }

  private static int findStringEnd(byte[] bytes, int start, int limit) {
    return Utf8.findDelimiter(bytes, start, limit, (byte) '"', (byte) '\\');
  }

  private static boolean isByte(byte[] bytes, int index, int limit, char expected) {
    return index < limit && bytes[index] == expected;
  }

  private int skipSpaces(byte[] bytes, int start, int limit) {
    if (multiLine) {
      return Utf8.skipWhitespace(bytes, start, limit);
    }
    int index = start;
    while (isByte(bytes, index, limit, ' ')) {
      index++;
    }
    return index;
  }
}
