package dev.ridethrough.formats;

import java.util.Arrays;

/**
 * The bytes from the end of one JSON scalar to the start of the next, and the next one's column and
 * scope.
 */
final class JsonFieldPrefix {
  private static final int WORD_PAIR_BYTES = 2 * Long.BYTES;

  private final byte[] bytes;
  private final int column;
  private final JsonScope scope;
  private final long firstWord;
  private final long secondWord;
  private final long firstMask;
  private final long secondMask;

  JsonFieldPrefix(byte[] bytes, int column, JsonScope scope) {
    this.scope = scope;
    this.bytes = bytes;
    this.column = column;
    byte[] words = Arrays.copyOf(bytes, WORD_PAIR_BYTES);
    firstWord = Utf8.loadWord(words, 0);
    secondWord = Utf8.loadWord(words, Long.BYTES);
    Arrays.fill(words, 0, Math.min(bytes.length, WORD_PAIR_BYTES), (byte) -1);
    firstMask = Utf8.loadWord(words, 0);
    secondMask = Utf8.loadWord(words, Long.BYTES);
  }

  int getColumn() {
    return column;
  }

  JsonScope getScope() {
    return scope;
  }

  int getLength() {
    return bytes.length;
  }

  /** Returns whether {@code body[start..limit)} starts with this prefix. */
  boolean isAt(byte[] body, int start, int limit) {
    if (bytes.length > WORD_PAIR_BYTES || limit - start < WORD_PAIR_BYTES) {
      return Utf8.startsWith(body, start, limit, bytes);
    }
    return (Utf8.loadWord(body, start) & firstMask) == firstWord
        && (Utf8.loadWord(body, start + Long.BYTES) & secondMask) == secondWord;
  }
}
