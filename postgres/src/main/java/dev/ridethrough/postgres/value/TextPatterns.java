package dev.ridethrough.postgres.value;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** LIKE, and the part of PostgreSQL's regular expressions that RE2 and Java read alike. */
public final class TextPatterns {
  private static final int MAX_PATTERN_LENGTH = 10_000;
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_TEXT = -2;

  private static final Pattern REGEX_TOKEN =
      Pattern.compile(
          "(?s)(?<set>\\[\\^?+]?+(?:\\[:\\w+:]|\\\\.|[^]\\[\\\\])*+])"
              + "|(?<quantifier>(?:[*+?]|\\{\\d{1,2}(?:,\\d{0,2})?})\\??)|\\(\\?:|\\\\.|.");
  private static final Pattern SET_MEMBER = Pattern.compile("(?s)\\[:\\w+:]|\\\\.|.");

  /** The members of each class of characters. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "\\d", "0-9",
          "[:digit:]", "0-9",
          "\\w", "\\pL\\p{Nd}_",
          "[:alpha:]", "\\pL",
          "[:alnum:]", "\\pL\\p{Nd}",
          "\\s", "\\t-\\r ",
          "[:space:]", "\\t-\\r ",
          "\\n", "\\n",
          "\\r", "\\r",
          "\\t", "\\t");

  private TextPatterns() {}

  /** A backslash escapes the next character of {@code pattern}. */
  public static boolean matchesLike(String text, String pattern, Runnable cancellationCheck) {
    int[] codes = parseLike(pattern);
    int codeIndex = 0;
    int textIndex = 0;
    int retryCodeIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      int code = text.codePointAt(textIndex);
      if (codeIndex < codes.length && codes[codeIndex] == ANY_TEXT) {
        retryCodeIndex = ++codeIndex;
        retryTextIndex = textIndex;
      } else if (codeIndex < codes.length
          && (codes[codeIndex] == ANY_CHARACTER || codes[codeIndex] == code)) {
        codeIndex++;
        textIndex += Character.charCount(code);
      } else if (retryCodeIndex < 0) {
        return false;
      } else {
        if (retryTextIndex % 1_024 == 1_023) {
          cancellationCheck.run();
        }
        codeIndex = retryCodeIndex;
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
      }
    }
    return Arrays.stream(codes, codeIndex, codes.length).allMatch(code -> code == ANY_TEXT);
  }

  /** Rewrites a LIKE pattern so that a backslash takes the place of {@code escape}. */
  public static String replaceEscape(String pattern, String escape) {
    if (Texts.countCharacters(escape) > 1) {
      throw SqlState.INVALID_ARGUMENT.createError("escape=%s must be one character", escape);
    }
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int code : pattern.codePoints().toArray()) {
      boolean isEscape = !isEscaped && Character.toString(code).equals(escape);
      result.append(
          isEscape ? "\\" : code == '\\' && !isEscaped ? "\\\\" : Character.toString(code));
      isEscaped = isEscape;
    }
    return result.toString();
  }

  /**
   * Returns the regular expression for RE2 or Java. PostgreSQL finds the longest match and they the
   * first, so {@code needsExtent} refuses what can make the two differ.
   */
  public static String translateRegex(String regex, boolean ignoresCase, boolean needsExtent) {
    checkPatternLength(regex);
    StringBuilder result = new StringBuilder(ignoresCase ? "(?si)" : "(?s)");
    String previous = "(";
    boolean isRepeatable = false;
    for (Matcher token = REGEX_TOKEN.matcher(regex); token.find(); previous = token.group()) {
      String text = token.group();
      if (token.group("quantifier") != null) {
        boolean isLazy = text.length() > 1 && text.endsWith("?");
        if (!isRepeatable || (needsExtent && (isLazy || previous.equals(")")))) {
          throw createRegexError(regex, previous + text);
        }
        result.append(text);
        isRepeatable = false;
        continue;
      }
      if (text.matches("[\\[{\\\\]") || (needsExtent && text.equals("|"))) {
        throw createRegexError(regex, text);
      }
      isRepeatable = !List.of("(", "(?:", "|", "^", "$").contains(text);
      result.append(
          switch (text) {
            case "(", "(?:", ")", "|", "^", "." -> text;
            case "$" -> "\\z";
            case "\\D", "\\W", "\\S" -> "[^" + CLASSES.get(text.toLowerCase(Locale.ROOT)) + "]";
            default ->
                token.group("set") == null
                    ? "[" + translateMember(regex, text) + "]"
                    : translateSet(regex, text);
          });
    }
    return result.toString();
  }

  /** {@code flags} may have g and i. */
  public static String replaceMatches(
      String text, String regex, String replacement, String flags, Runnable cancellationCheck) {
    if (!flags.matches("[gi]*")) {
      throw SqlState.NOT_SUPPORTED.createError("flags=%s are not supported; use g and i", flags);
    }
    Matcher match;
    try {
      match =
          Pattern.compile(translateRegex(regex, flags.contains("i"), true), Pattern.UNICODE_CASE)
              .matcher(new CancelableText(text, cancellationCheck));
    } catch (PatternSyntaxException e) {
      throw createRegexError(regex, e.getDescription());
    }
    StringBuilder result = new StringBuilder();
    int copiedIndex = 0;
    for (int searchIndex = 0; searchIndex <= text.length() && match.find(searchIndex); ) {
      result.append(text, copiedIndex, match.start());
      appendReplacement(result, replacement, match);
      copiedIndex = match.end();
      if (!flags.contains("g") || match.start() == text.length()) {
        break;
      }
      searchIndex =
          match.end() > match.start() ? match.end() : text.offsetByCodePoints(match.end(), 1);
    }
    return result.append(text, copiedIndex, text.length()).toString();
  }

  private static void appendReplacement(StringBuilder result, String replacement, Matcher match) {
    for (int index = 0; index < replacement.length(); index++) {
      char character = replacement.charAt(index);
      char next =
          character == '\\' && index + 1 < replacement.length()
              ? replacement.charAt(index + 1)
              : ' ';
      if (next == '&' || (next >= '1' && next <= '9')) {
        int group = next == '&' ? 0 : next - '0';
        result.append(group <= match.groupCount() ? match.group(group) : "");
        index++;
      } else {
        result.append(character);
        index += next == '\\' ? 1 : 0;
      }
      Texts.checkLength(result.length());
    }
  }

  private static int[] parseLike(String pattern) {
    checkPatternLength(pattern);
    int[] codes = new int[pattern.length()];
    int count = 0;
    boolean isEscaped = false;
    for (int index = 0; index < pattern.length(); index = pattern.offsetByCodePoints(index, 1)) {
      int code = pattern.codePointAt(index);
      if (isEscaped || code != '\\') {
        codes[count++] =
            isEscaped ? code : code == '%' ? ANY_TEXT : code == '_' ? ANY_CHARACTER : code;
      }
      isEscaped = !isEscaped && code == '\\';
    }
    if (isEscaped) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "LIKE pattern must not end with escape character");
    }
    return Arrays.copyOf(codes, count);
  }

  private static String translateSet(String regex, String set) {
    int startIndex = set.startsWith("[^") ? 2 : 1;
    List<String> members =
        SET_MEMBER
            .matcher(set.substring(startIndex, set.length() - 1))
            .results()
            .map(MatchResult::group)
            .toList();
    StringBuilder result = new StringBuilder(set.substring(0, startIndex));
    for (int index = 0; index < members.size(); index++) {
      boolean isRange = members.get(index).equals("-") && index > 0 && index < members.size() - 1;
      if (isRange
          && (CLASSES.containsKey(members.get(index - 1))
              || CLASSES.containsKey(members.get(index + 1)))) {
        throw createRegexError(regex, set);
      }
      result.append(isRange ? "-" : translateMember(regex, members.get(index)));
    }
    return result.append(']').toString();
  }

  private static String translateMember(String regex, String member) {
    if (CLASSES.get(member) instanceof String members) {
      return members;
    }
    int code = member.codePointBefore(member.length());
    if (member.startsWith("[:") || (member.startsWith("\\") && Character.isLetterOrDigit(code))) {
      throw createRegexError(regex, member);
    }
    return "\\x{" + Integer.toHexString(code) + "}";
  }

  private static void checkPatternLength(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "a pattern has over %d characters", MAX_PATTERN_LENGTH);
    }
  }

  private static PostgresException createRegexError(String regex, String part) {
    return SqlState.NOT_SUPPORTED.createError(
        "\"%s\" in the regular expression \"%s\" is not supported here", part, regex);
  }

  /** Lets a statement's timeout end a match that backtracks. */
  private static final class CancelableText implements CharSequence {
    private final String text;
    private final Runnable cancellationCheck;
    private int readCount;

    CancelableText(String text, Runnable cancellationCheck) {
      this.text = text;
      this.cancellationCheck = cancellationCheck;
    }

    @Override
    public char charAt(int index) {
      if (++readCount % 65_536 == 0) {
        cancellationCheck.run();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int startIndex, int endIndex) {
      return text.subSequence(startIndex, endIndex);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
