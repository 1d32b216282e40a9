package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.RowBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** Operations on ranges of UTF-8 bytes. */
final class Utf8 {
  private static final int CHUNK_BYTES = 4 << 10;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final int MAX_QUOTED_LENGTH = 80;

  private Utf8() {}

  static long loadWord(byte[] bytes, int position) {
    return (long) LONG_VIEW.get(bytes, position);
  }

  static boolean startsWith(byte[] bytes, int start, int end, byte[] prefix) {
    return prefix.length <= end - start
        && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
  }

  /** Returns the index of the first byte after the byte-order mark, which is 0 without one. */
  static int skipByteOrderMark(byte[] bytes) {
    return skipByteOrderMark(bytes, 0, bytes.length);
  }

  static int skipByteOrderMark(byte[] bytes, int start, int end) {
    return start + (startsWith(bytes, start, end, BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length : 0);
  }

  /** Returns the index of the first ASCII control, {@code first} or {@code second}, else end. */
  static int findDelimiter(byte[] bytes, int start, int end, byte first, byte second) {
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      long word = loadWord(bytes, position);
      long matches =
          markBytesBelow(word, ' ')
              | markBytesBelow(word ^ LOW_BITS * first, 1)
              | markBytesBelow(word ^ LOW_BITS * second, 1);
      if (matches != 0) {
        return position + (Long.numberOfTrailingZeros(matches) >>> 3);
      }
    }
    while (position < end
        && (bytes[position] & 0xFF) >= ' '
        && bytes[position] != first
        && bytes[position] != second) {
      position++;
    }
    return position;
  }

  /**
   * Like {@link #markBytesBelow}, for {@code delimiter}, a backslash, a control or a non-ASCII
   * byte.
   */
  static long markTextEnd(long word, byte delimiter) {
    return markBytesBelow(word, ' ')
        | markBytesBelow(word ^ LOW_BITS * delimiter, 1)
        | markBytesBelow(word ^ LOW_BITS * '\\', 1)
        | word & HIGH_BITS;
  }

  /** Returns at least the number of bytes that equal {@code first} or {@code second}. */
  static int countDelimiters(byte[] bytes, char first, char second) {
    int count = bytes.length % Long.BYTES;
    for (int position = 0; position <= bytes.length - Long.BYTES; position += Long.BYTES) {
      long word = loadWord(bytes, position);
      count +=
          Long.bitCount(
              markBytesBelow(word ^ LOW_BITS * first, 1)
                  | markBytesBelow(word ^ LOW_BITS * second, 1));
    }
    return count;
  }

  /** Returns the index of the first CR or LF, or {@code end}. */
  static int findLineEnd(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end && !isLineEnd(bytes[position])) {
      position++;
    }
    return position;
  }

  static boolean isLineEnd(byte value) {
    return value == '\n' || value == '\r';
  }

  /** Returns the index of the first byte that is not a space, tab, CR or LF, or {@code end}. */
  static int skipWhitespace(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end
        && (bytes[position] == ' ' || bytes[position] == '\t' || isLineEnd(bytes[position]))) {
      position++;
    }
    return position;
  }

  static boolean isAscii(byte[] bytes, int start, int end) {
    long union = 0;
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      union |= loadWord(bytes, position);
    }
    for (; position < end; position++) {
      union |= bytes[position];
    }
    return (union & HIGH_BITS) == 0;
  }

  static boolean isAscii(ByteBuffer bytes, int start, int end) {
    byte[] chunk = new byte[Math.min(end - start, CHUNK_BYTES)];
    for (int position = start; position < end; position += chunk.length) {
      int byteCount = Math.min(chunk.length, end - position);
      bytes.get(position, chunk, 0, byteCount);
      if (!isAscii(chunk, 0, byteCount)) {
        return false;
      }
    }
    return true;
  }

  static boolean isValid(byte[] bytes, int start, int end) {
    if (isAscii(bytes, start, end)) {
      return true;
    }
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, end - start));
      return true;
    } catch (CharacterCodingException _) {
      return false;
    }
  }

  static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, UTF_8);
  }

  /** Decodes as much of a record as {@link RowBatch#getRowText} can return. */
  static String decodeRecord(byte[] bytes, int start, int end) {
    return decodeText(bytes, start, Math.min(end, start + 4 * RowBatch.MAX_ROW_TEXT_LENGTH));
  }

  /** Returns the start of {@code text} in quotes, without control characters, for a message. */
  static String quoteText(String text) {
    StringBuilder quoted = new StringBuilder("'");
    text.codePoints()
        .limit(MAX_QUOTED_LENGTH)
        .map(codePoint -> Character.isISOControl(codePoint) ? '?' : codePoint)
        .forEach(quoted::appendCodePoint);
    return quoted.append(quoted.length() <= text.length() ? "...'" : "'").toString();
  }

  /** Sets the high bit of the lowest byte below {@code limit}; higher bytes may be marked too. */
  private static long markBytesBelow(long word, int limit) {
    return (word - LOW_BITS * limit) & ~word & HIGH_BITS;
  }
}
