package dev.ridethrough.postgres.value;

import dev.ridethrough.postgres.type.SqlState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** PostgreSQL's functions of text. Positions count code points from 1. */
public final class Texts {
  /** Limits one value that a function builds. */
  public static final int MAX_LENGTH = 4 << 20;

  /** A search cannot be canceled, and may compare each pair of characters. */
  private static final long MAX_SEARCH_STEP_COUNT = 1L << 30;

  private Texts() {}

  public static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw SqlState.OUT_OF_MEMORY.createError(
          "a function builds a text of over %d characters", MAX_LENGTH);
    }
  }

  /** Returns 0 if {@code text} does not contain {@code part}. */
  public static long findPosition(String text, String part) {
    checkSearch(text, part);
    int index = text.indexOf(part);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  public static long countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the characters with {@code start <= position < end}. */
  public static String sliceText(String text, long start, long end) {
    int count = text.codePointCount(0, text.length());
    int startIndex = Math.clamp(start - 1, 0, count);
    int endIndex = Math.clamp(end - 1, startIndex, count);
    return text.substring(
        text.offsetByCodePoints(0, startIndex), text.offsetByCodePoints(0, endIndex));
  }

  /** A negative result of {@code mapper} drops the character. */
  public static String mapCharacters(String text, IntUnaryOperator mapper) {
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints().map(mapper).filter(code -> code >= 0).forEach(result::appendCodePoint);
    return result.toString();
  }

  public static String translateText(String text, String sources, String targets) {
    int[] sourceCodes = sources.codePoints().toArray();
    int[] targetCodes = targets.codePoints().toArray();
    Map<Integer, Integer> targetsBySource = new HashMap<>();
    for (int index = 0; index < sourceCodes.length; index++) {
      targetsBySource.putIfAbsent(
          sourceCodes[index], index < targetCodes.length ? targetCodes[index] : -1);
    }
    return mapCharacters(text, code -> targetsBySource.getOrDefault(code, code));
  }

  public static String trimText(String text, String characters, boolean isLeft, boolean isRight) {
    Set<Integer> codes = characters.codePoints().boxed().collect(Collectors.toSet());
    int startIndex = 0;
    int endIndex = text.length();
    while (isLeft && startIndex < endIndex && codes.contains(text.codePointAt(startIndex))) {
      startIndex = text.offsetByCodePoints(startIndex, 1);
    }
    while (isRight && startIndex < endIndex && codes.contains(text.codePointBefore(endIndex))) {
      endIndex = text.offsetByCodePoints(endIndex, -1);
    }
    return text.substring(startIndex, endIndex);
  }

  /** An empty {@code separator} splits nothing. */
  public static List<String> splitText(String text, String separator) {
    checkSearch(text, separator);
    return separator.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(separator), -1));
  }

  public static String joinTexts(List<String> parts, String separator) {
    checkLength(parts.stream().mapToLong(part -> part.length() + (long) separator.length()).sum());
    return String.join(separator, parts);
  }

  /** A negative {@code position} counts from the end. */
  public static String selectPart(String text, String separator, long position) {
    if (position == 0) {
      throw SqlState.INVALID_ARGUMENT.createError("field position must not be zero");
    }
    List<String> parts = splitText(text, separator);
    long index = position > 0 ? position - 1 : parts.size() + position;
    return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
  }

  /** Orders by code point, as the collation C does. */
  public static int compareTexts(String first, String second) {
    return Arrays.compare(first.codePoints().toArray(), second.codePoints().toArray());
  }

  private static void checkSearch(String text, String part) {
    if ((long) text.length() * part.length() > MAX_SEARCH_STEP_COUNT) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "a search for %d characters in a text of %d is too large", part.length(), text.length());
    }
  }
}
