package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for JSON: a valid object of scalars without escapes or exponents. Records of one
 * body nearly always repeat their keys in one order, so the bytes before each value are compared
 * with those of the previous record instead of being parsed. It declines every other record.
 */
final class FlatJsonScanner {
  private static final int MAX_FIELD_COUNT = 1024;
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  /** The bytes from the end of one value to the start of the next, and the next one's column. */
  private record FieldPrefix(byte[] bytes, int column) {}

  private final BatchBuilder builder;
  private final ColumnNames names;
  private final boolean multiLine;
  private final NumberScanner number = new NumberScanner();
  private final List<FieldPrefix> prefixes = new ArrayList<>();
  private int position;

  FlatJsonScanner(BatchBuilder builder, ColumnNames names, boolean multiLine) {
    this.multiLine = multiLine;
    this.builder = builder;
    this.names = names;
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
    int declaredCount = 0;
    for (int field = 0; field < MAX_FIELD_COUNT; field++) {
      FieldPrefix prefix = scanPrefix(bytes, limit, field);
      if (prefix == null || !scanValue(bytes, limit, prefix.column())) {
        return false;
      }
      declaredCount += prefix.column() == ColumnNames.UNDECLARED ? 0 : 1;
      int next = skipSpaces(bytes, position, limit);
      if (next < limit && bytes[next] == '}') {
        position = next + 1;
        // With both a missing column and an undeclared key, the key may be a misspelling.
        return declaredCount == builder.getColumnCount() || declaredCount == field + 1;
      }
    }
    return false;
  }

  private @Nullable FieldPrefix scanPrefix(byte[] bytes, int limit, int field) {
    if (field < prefixes.size() && skipLiteral(bytes, limit, prefixes.get(field).bytes())) {
      return prefixes.get(field);
    }
    if (!isByte(bytes, skipSpaces(bytes, position, limit), limit, field == 0 ? '{' : ',')) {
      return null;
    }
    int quote = skipSpaces(bytes, skipSpaces(bytes, position, limit) + 1, limit);
    if (!isByte(bytes, quote, limit, '"')) {
      return null;
    }
    int nameEnd = findStringEnd(bytes, quote + 1, limit);
    int colon = skipSpaces(bytes, nameEnd + 1, limit);
    if (!isByte(bytes, nameEnd, limit, '"')
        || !isByte(bytes, colon, limit, ':')
        || !Utf8.isValid(bytes, quote, nameEnd)) {
      return null;
    }
    int end = skipSpaces(bytes, colon + 1, limit);
    int column = names.findColumn(Utf8.decodeText(bytes, quote + 1, nameEnd));
    FieldPrefix prefix = new FieldPrefix(Arrays.copyOfRange(bytes, position, end), column);
    if (field < prefixes.size()) {
      prefixes.set(field, prefix);
    } else {
      prefixes.add(prefix);
    }
    position = end;
    return prefix;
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
    int length = literal.length;
    if (length > limit - position) {
      return false;
    }
    boolean matches;
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int tail = length - Long.BYTES;
      matches =
          Utf8.loadWord(bytes, position) == Utf8.loadWord(literal, 0)
              && Utf8.loadWord(bytes, position + tail) == Utf8.loadWord(literal, tail);
    } else {
      matches = Arrays.equals(bytes, position, position + length, literal, 0, length);
    }
    if (matches) {
      position += length;
    }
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
