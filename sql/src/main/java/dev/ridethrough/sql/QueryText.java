package dev.ridethrough.sql;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tokens of a query, before Calcite parses it. */
final class QueryText {
  /** A comment, a string, a quoted identifier, a word or any other character. */
  static final Pattern TOKEN =
      Pattern.compile(
          "--[^\\n]*|//[^\\n]*|/\\*.*?(?:\\*/|\\z)|'[^']*'|\"[^\"]*\"|`[^`]*`|[\\p{L}\\w$]+|\\S",
          Pattern.DOTALL);

  /** The characters that YAML folds. */
  private static final Pattern SPACE = Pattern.compile("[ \\t\\r\\n]+");

  private static final Pattern NUMBER = Pattern.compile("\\d++([eE][+-]?\\d++)?(?![\\p{L}\\w$])");

  private static final Pattern NUMBER_WITH_FINAL_POINT = Pattern.compile("\\d++\\.(?![\\deE])");
  private static final Pattern SUBMILLISECOND_TIME = Pattern.compile("'.*\\.\\d{3}0*[1-9]\\d*'");

  private QueryText() {}

  /**
   * Returns {@code fileText} with the white space of its YAML {@code value} inside quotes. Returns
   * {@code value} if the two differ in more than white space.
   */
  static String foldQuotedTokens(String fileText, String value) {
    if (!List.of(SPACE.split(fileText.trim())).equals(List.of(SPACE.split(value.trim())))) {
      return value;
    }
    StringBuilder text = new StringBuilder();
    Matcher tokens = TOKEN.matcher(fileText);
    Matcher fileSpaces = SPACE.matcher(fileText);
    Matcher valueSpaces = SPACE.matcher(value.trim());
    boolean hasToken = tokens.find();
    while (fileSpaces.find() && (fileSpaces.start() == 0 || valueSpaces.find())) {
      while (hasToken && tokens.end() <= fileSpaces.start()) {
        hasToken = tokens.find();
      }
      if (hasToken
          && tokens.start() < fileSpaces.start()
          && "'\"`".indexOf(fileText.charAt(tokens.start())) >= 0) {
        fileSpaces.appendReplacement(text, valueSpaces.group());
      }
    }
    return fileSpaces.appendTail(text).toString();
  }

  /** Refuses the tokens to which Calcite gives another meaning than other dialects do. */
  static void checkTokens(String sql) {
    String previousToken = "";
    for (MatchResult match : TOKEN.matcher(sql).results().toList()) {
      String token = match.group();
      String problem = "";
      if (token.startsWith("//")) {
        problem = "'//' is not supported; write / to divide, or -- for a comment";
      } else if (token.equalsIgnoreCase("unknown") && !previousToken.equals(".")) {
        problem = "UNKNOWN is not supported; write NULL, or `%s` for a column".formatted(token);
      } else if (Character.isDigit(token.charAt(0))
          && !NUMBER.matcher(sql).region(match.start(), sql.length()).lookingAt()) {
        problem =
            "the number %s is not supported; write only digits, and a space before a name"
                .formatted(token);
      } else if (NUMBER_WITH_FINAL_POINT
          .matcher(sql)
          .region(match.start(), sql.length())
          .lookingAt()) {
        problem =
            "the number %1$s. is not supported; write the integer %1$s or the decimal %1$s.0"
                .formatted(token);
      } else if (previousToken.equalsIgnoreCase("timestamp")
          && SUBMILLISECOND_TIME.matcher(token).matches()) {
        problem = "a fraction of a millisecond, as in %s, is not supported".formatted(token);
      } else if (previousToken.equalsIgnoreCase("e") && token.endsWith("\\'")) {
        problem = "\\' in an E'...' literal is not supported; write '' for a quote";
      } else if (previousToken.equalsIgnoreCase("like")
          && (token.contains("\\_") || token.contains("\\%"))) {
        problem =
            "LIKE has no escape character, so \\_ and \\% are not supported; compare a SUBSTRING"
                + ", or put the pattern in parentheses to match a backslash";
      }
      if (!problem.isEmpty()) {
        throw new QueryException(SqlErrorCode.NOT_SUPPORTED, findLineIndex(sql, match), problem);
      }
      // A comment may precede a literal, and a doubled quote divides one into several tokens.
      if (!token.startsWith("'") && !token.startsWith("--") && !token.startsWith("/*")) {
        previousToken = token;
      }
    }
  }

  static int findLineIndex(String sql, MatchResult token) {
    return (int) sql.substring(0, token.end()).lines().count() - 1;
  }
}
