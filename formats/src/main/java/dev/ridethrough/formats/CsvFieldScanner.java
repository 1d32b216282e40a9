package dev.ridethrough.formats;

import java.util.Arrays;

/**
 * Finds the fields of RFC 4180 text, which may also have LF or CR line ends, and spaces or tabs
 * around a field. A quote inside an unquoted field is an ordinary character.
 */
final class CsvFieldScanner {
  /** Limits how many records a stray opening quote can enclose. */
  static final int MAX_QUOTED_BYTES = 262_144;

  private static final byte QUOTE = '"';

  private final byte[] body;
  private final byte separator;
  private byte[] unescaped = new byte[0];
  private byte[] valueBytes;
  private int valueStart;
  private int valueEnd;
  private boolean malformed;
  private boolean hasLineBreak;

  CsvFieldScanner(byte[] body, byte separator) {
    this.body = body;
    this.separator = separator;
    valueBytes = body;
  }

  /** Scans the field at {@code start}, and returns the index of the byte that ends it. */
  int scanField(int start) {
    malformed = false;
    valueBytes = body;
    valueStart = skipPadding(start);
    if (valueStart < body.length && body[valueStart] == QUOTE) {
      return scanQuotedField();
    }
    int end = Utf8.findDelimiter(body, valueStart, body.length, separator, separator);
    while (!isFieldEnd(end)) {
      end = Utf8.findDelimiter(body, end + 1, body.length, separator, separator);
    }
    valueEnd = end;
    while (valueEnd > valueStart && isPadding(body[valueEnd - 1])) {
      valueEnd--;
    }
    return end;
  }

  /** Returns whether the field's quotes are unbalanced. It then extends to the end of its line. */
  boolean isMalformed() {
    return malformed;
  }

  /** Returns whether a quoted field since {@link #clearLineBreak} had several lines. */
  boolean hasLineBreak() {
    return hasLineBreak;
  }

  void clearLineBreak() {
    hasLineBreak = false;
  }

  byte[] getValueBytes() {
    return valueBytes;
  }

  int getValueStart() {
    return valueStart;
  }

  int getValueEnd() {
    return valueEnd;
  }

  boolean isFieldEnd(int position) {
    return position == body.length || body[position] == separator || Utf8.isLineEnd(body[position]);
  }

  boolean isSeparator(int position) {
    return position < body.length && body[position] == separator;
  }

  /** Returns the start of the first line at or after {@code start} that is not blank. */
  int skipBlankLines(int start) {
    int position = skipPadding(start);
    while (position < body.length && Utf8.isLineEnd(body[position])) {
      position = skipPadding(position + 1);
    }
    return position;
  }

  private int scanQuotedField() {
    valueStart++;
    int limit = Math.min(body.length, valueStart + MAX_QUOTED_BYTES);
    boolean hasEscapes = false;
    int position = valueStart;
    while (position < limit) {
      position = Utf8.findDelimiter(body, position, limit, QUOTE, QUOTE);
      if (position == limit || body[position] != QUOTE) {
        position++;
      } else if (position + 1 < body.length && body[position + 1] == QUOTE) {
        hasEscapes = true;
        position += 2;
      } else {
        break;
      }
    }
    int end = position < limit ? skipPadding(position + 1) : limit;
    if (position >= limit || !isFieldEnd(end)) {
      malformed = true;
      valueEnd = Utf8.findLineEnd(body, valueStart, body.length);
      return valueEnd;
    }
    valueEnd = position;
    hasLineBreak |= Utf8.findLineEnd(body, valueStart, valueEnd) < valueEnd;
    if (hasEscapes) {
      unescapeQuotes();
    }
    return end;
  }

  private void unescapeQuotes() {
    if (unescaped.length < valueEnd - valueStart) {
      unescaped = Arrays.copyOf(unescaped, 2 * (valueEnd - valueStart));
    }
    int length = 0;
    for (int position = valueStart; position < valueEnd; ) {
      unescaped[length++] = body[position];
      position += body[position] == QUOTE ? 2 : 1;
    }
    valueBytes = unescaped;
    valueStart = 0;
    valueEnd = length;
  }

  private int skipPadding(int start) {
    int position = start;
    while (position < body.length && isPadding(body[position])) {
      position++;
    }
    return position;
  }

  private boolean isPadding(byte value) {
    return (value == ' ' || value == '\t') && value != separator;
  }
}
