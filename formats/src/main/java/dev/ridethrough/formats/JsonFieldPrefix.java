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

  /** The last two words, if the prefix has more than two. */
  private final long secondLastWord;

  private final long lastWord;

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
    boolean isLong = bytes.length > WORD_PAIR_BYTES;
    secondLastWord = isLong ? Utf8.loadWord(bytes, bytes.length - WORD_PAIR_BYTES) : 0;
    lastWord = isLong ? Utf8.loadWord(bytes, bytes.length - Long.BYTES) : 0;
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
    if (bytes.length > 2 * WORD_PAIR_BYTES || limit - start < 2 * WORD_PAIR_BYTES) {
      return Utf8.startsWith(body, start, limit, bytes);
    }
    return hasFirstWords(body, start)
        && (bytes.length <= WORD_PAIR_BYTES || hasLastWords(body, start + bytes.length));
  }

  private boolean hasLastWords(byte[] body, int end) {
    return Utf8.loadWord(body, end - WORD_PAIR_BYTES) == secondLastWord
        && Utf8.loadWord(body, end - Long.BYTES) == lastWord;
  }

  private boolean hasFirstWords(byte[] body, int start) {
    return (Utf8.loadWord(body, start) & firstMask) == firstWord
        && (Utf8.loadWord(body, start + Long.BYTES) & secondMask) == secondWord;
  }
}
