package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.statement.Token.Kind;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into statements and tokens by PostgreSQL's lexical rules. */
final class Lexer {
  private static final int MAX_TOKEN_COUNT = 30_000;
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?<space>\\s++|--[^\\n\\r]*+)",
              "(?<comment>/\\*)",
              "[eE]'(?<escaped>(?:[^'\\\\]++|\\\\.|'')*+)'",
              "'(?<string>(?:[^']++|'')*+)'",
              "\"(?<quoted>(?:[^\"]++|\"\")++)\"",
              "\\$(?<parameter>\\d{1,5})",
              "(?<tag>\\$\\w*+\\$)(?<dollar>.*?)\\k<tag>",
              "(?<number>(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?+)(?![\\p{L}_])",
              "(?<word>[\\p{L}_][\\p{L}\\p{N}_$]*+)",
              "::|<>|[<>!]=|=>|\\|\\||!?~~?\\*?|[-+*/%^<>=&|@(),;.:\\[\\]]"),
          Pattern.DOTALL);
  private static final Pattern ESCAPE =
      Pattern.compile("''|\\\\([0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|.)", Pattern.DOTALL);

  private Lexer() {}

  /** Omits empty statements. */
  static List<List<Token>> splitStatements(String sql) {
    List<List<Token>> statements = new ArrayList<>(List.of(new ArrayList<>()));
    Matcher matcher = TOKEN.matcher(sql);
    int tokenCount = 0;
    for (int index = 0; index < sql.length(); ) {
      if (!matcher.region(index, sql.length()).lookingAt()) {
        throw SqlState.SYNTAX_ERROR.createError(
            "syntax error at or near \"%s\"",
            sql.substring(index, Math.min(index + 20, sql.length())));
      }
      index = matcher.end();
      if (++tokenCount > 2 * MAX_TOKEN_COUNT) {
        throw SqlState.LIMIT_EXCEEDED.createError("the text has over %d tokens", MAX_TOKEN_COUNT);
      }
      if (matcher.group("comment") != null) {
        index = skipComment(sql, index);
      } else if (matcher.group().equals(";")) {
        statements.add(new ArrayList<>());
      } else if (matcher.group("space") == null) {
        statements.getLast().add(createToken(matcher));
      }
    }
    statements.removeIf(List::isEmpty);
    return statements;
  }

  private static Token createToken(Matcher matcher) {
    if (matcher.group("word") instanceof String word) {
      return new Token(Kind.WORD, word.toLowerCase(Locale.ROOT));
    }
    if (matcher.group("string") instanceof String text) {
      return new Token(Kind.STRING, text.replace("''", "'"));
    }
    if (matcher.group("escaped") instanceof String text) {
      return new Token(
          Kind.STRING,
          ESCAPE
              .matcher(text)
              .replaceAll(
                  match ->
                      match.group(1) == null
                          ? "'"
                          : Matcher.quoteReplacement(decodeEscape(match.group(1)))));
    }
    if (matcher.group("dollar") instanceof String text) {
      return new Token(Kind.STRING, text);
    }
    if (matcher.group("quoted") instanceof String name) {
      return new Token(Kind.QUOTED_IDENTIFIER, name.replace("\"\"", "\""));
    }
    if (matcher.group("parameter") instanceof String number) {
      return new Token(Kind.PARAMETER, number);
    }
    return new Token(matcher.group("number") == null ? Kind.SYMBOL : Kind.NUMBER, matcher.group());
  }

  private static String decodeEscape(String escape) {
    boolean isOctal = escape.matches("[0-7]+");
    if (!isOctal && !escape.matches("[xu].+")) {
      return "bfnrt".contains(escape) ? ("\\" + escape).translateEscapes() : escape;
    }
    int code = isOctal ? Integer.parseInt(escape, 8) : Integer.parseInt(escape.substring(1), 16);
    if (code == 0 || (code > 0x7f && !escape.startsWith("u"))) {
      throw SqlState.INVALID_ENCODING.createError("the escape \\%s is no ASCII character", escape);
    }
    return Character.toString(code);
  }

  /** Block comments nest. Returns the index after the one that is open at {@code startIndex}. */
  private static int skipComment(String sql, int startIndex) {
    int index = startIndex;
    for (int depth = 1; depth > 0; ) {
      if (index >= sql.length()) {
        throw SqlState.SYNTAX_ERROR.createError("unterminated /* comment");
      }
      int depthChange = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
      depth += depthChange;
      index += depthChange == 0 ? 1 : 2;
    }
    return index;
  }
}
