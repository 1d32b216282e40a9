package dev.ridethrough.core.expression;

import java.util.BitSet;

/**
 * Matches a LIKE pattern without backtracking. The pattern is split at each {@code %} and into
 * chunks of at most 64 code points, and each chunk takes one pass over the text.
 */
final class LikeMatcher {
  private static final int DIGIT_BITS = 4;
  private static final int RADIX = 1 << DIGIT_BITS;

  /** A code point has at most this many hexadecimal digits. */
  private static final int DIGIT_COUNT = 6;

  private LikeMatcher() {}

  static boolean matchesPattern(String text, String pattern) {
    // The lengths of the prefixes of text that match the pattern up to patternIndex.
    BitSet prefixLengths = new BitSet();
    prefixLengths.set(0);
    int patternIndex = 0;
    while (patternIndex < pattern.length() && !prefixLengths.isEmpty()) {
      if (pattern.charAt(patternIndex) == '%') {
        prefixLengths.set(prefixLengths.nextSetBit(0), text.length() + 1);
        patternIndex++;
      } else {
        Chunk chunk = new Chunk(pattern, patternIndex);
        prefixLengths = chunk.findMatchEnds(text, prefixLengths);
        patternIndex = chunk.endIndex;
      }
    }
    return prefixLengths.get(text.length());
  }

  /** Each mask has one bit for each code point of the chunk. */
  private static final class Chunk {
    /** For each digit position and value, the code points that have that digit. */
    private final long[] digitMasks = new long[DIGIT_COUNT * RADIX];

    private long wildcardMask;
    private long lastBit;
    private int endIndex;

    Chunk(String pattern, int startIndex) {
      endIndex = startIndex;
      for (long bit = 1;
          bit != 0 && endIndex < pattern.length() && pattern.charAt(endIndex) != '%';
          bit <<= 1) {
        int codePoint = pattern.codePointAt(endIndex);
        endIndex += Character.charCount(codePoint);
        lastBit = bit;
        wildcardMask |= codePoint == '_' ? bit : 0;
        for (int position = 0; position < DIGIT_COUNT; position++) {
          digitMasks[getMaskIndex(codePoint, position)] |= bit;
        }
      }
    }

    /** Returns the end index of each match in {@code text} that starts at one of {@code starts}. */
    BitSet findMatchEnds(String text, BitSet starts) {
      BitSet ends = new BitSet();
      long partialMatches = 0;
      int startLimit = starts.length();
      int index = starts.nextSetBit(0);
      while (index < text.length() && (partialMatches != 0 || index < startLimit)) {
        int codePoint = text.codePointAt(index);
        partialMatches =
            ((partialMatches << 1) | (starts.get(index) ? 1 : 0)) & computeMask(codePoint);
        index += Character.charCount(codePoint);
        if ((partialMatches & lastBit) != 0) {
          ends.set(index);
        }
      }
      return ends;
    }

    private long computeMask(int codePoint) {
      long mask = -1;
      for (int position = 0; position < DIGIT_COUNT; position++) {
        mask &= digitMasks[getMaskIndex(codePoint, position)];
      }
      return mask | wildcardMask;
    }

    private static int getMaskIndex(int codePoint, int position) {
      return position * RADIX + ((codePoint >>> (position * DIGIT_BITS)) & (RADIX - 1));
    }
  }
}
