package dev.ridethrough.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;

/** A cursor over consecutive tokens of a SQL script, without its comments. */
final class ScriptTokens {
  /** {@code start} and {@code end} are indexes in the script. */
  record Token(String text, int start, int end, int lineNumber) {
    boolean matchesWord(String word) {
      return text.equalsIgnoreCase(word);
    }

    boolean isString() {
      return text.length() > 1 && text.startsWith("'");
    }

    /** Returns a name or string without its quotes. */
    String getValue() {
      String quote = text.substring(0, 1);
      return text.length() > 1 && QUOTES.contains(quote)
          ? text.substring(1, text.length() - 1).replace(quote + quote, quote)
          : text;
    }
  }

  private static final String QUOTES = "'\"`";

  private final List<Token> tokens;
  private final int endLineNumber;
  private int index;

  private ScriptTokens(List<Token> tokens, int endLineNumber) {
    this.tokens = tokens;
    this.endLineNumber = endLineNumber;
  }

  /** {@code script} has LF line ends. */
  static ScriptTokens fromScript(String script) {
    List<Token> tokens = new ArrayList<>();
    Matcher matcher = QueryText.TOKEN.matcher(script);
    int lineNumber = 1;
    int countedIndex = 0;
    while (matcher.find()) {
      lineNumber += countLineEnds(script, countedIndex, matcher.start());
      countedIndex = matcher.start();
      String text = matcher.group();
      Token token = new Token(text, matcher.start(), matcher.end(), lineNumber);
      Token last = tokens.isEmpty() ? null : tokens.getLast();
      if (last != null && last.end == token.start && last.isString() && token.isString()) {
        tokens.set(
            tokens.size() - 1, new Token(last.text + text, last.start, token.end, last.lineNumber));
      } else if (text.startsWith("/*") ? !text.endsWith("*/") : !text.startsWith("--")) {
        tokens.add(token);
      }
    }
    return new ScriptTokens(tokens, lineNumber);
  }

  static int countLineEnds(String text, int start, int end) {
    return (int) text.substring(start, end).chars().filter(value -> value == '\n').count();
  }

  /** Refuses an unclosed quote or comment, which would hide or join the statements after it. */
  void checkClosed() {
    for (Token token : tokens) {
      if (token.text.startsWith("/*") || QUOTES.contains(token.text)) {
        throw new JobFileException(
            SqlErrorCode.SYNTAX_ERROR, token.lineNumber, "a quote or comment is not closed");
      }
    }
  }

  boolean hasNext() {
    return index < tokens.size();
  }

  int getLineNumber() {
    return hasNext() ? tokens.get(index).lineNumber : endLineNumber;
  }

  /** Returns whether the next tokens are {@code words}, which are separated by spaces. */
  boolean startsWith(String words) {
    int position = index;
    for (String word : words.split(" ", -1)) {
      if (position == tokens.size() || !tokens.get(position++).matchesWord(word)) {
        return false;
      }
    }
    return true;
  }

  boolean tryConsume(String words) {
    boolean matches = startsWith(words);
    index += matches ? words.split(" ", -1).length : 0;
    return matches;
  }

  void consumeWords(String words) {
    if (!tryConsume(words)) {
      throw createSyntaxError(words);
    }
  }

  String readName() {
    if (!hasNext() || !tokens.get(index).text.matches("(?s)[\\p{L}\\w$]+|[\"`].+.")) {
      throw createSyntaxError("a name");
    }
    String name = tokens.get(index++).getValue();
    if (startsWith(".")) {
      throw createError("catalogs and databases are not supported; write the name without them");
    }
    return name;
  }

  /** Reads {@code (a, b)}. */
  List<String> readNames() {
    List<String> names = new ArrayList<>();
    for (ScriptTokens element : readElements()) {
      names.add(element.readName());
      element.checkEnd();
    }
    return names;
  }

  String readString() {
    if (!hasNext() || !tokens.get(index).isString()) {
      throw createSyntaxError("a string in single quotes");
    }
    return tokens.get(index++).getValue();
  }

  /** Reads a list in parentheses. The angle brackets of a type enclose commas too. */
  List<ScriptTokens> readElements() {
    consumeWords("(");
    List<ScriptTokens> elements = new ArrayList<>();
    int start = index;
    int depth = 0;
    int typeDepth = 0;
    for (; hasNext(); index++) {
      String text = tokens.get(index).text;
      if (depth == 0 && (text.equals(")") || (text.equals(",") && typeDepth == 0))) {
        if (index > start || text.equals(",")) {
          elements.add(selectTokens(start, index));
        }
        start = index + 1;
        if (tryConsume(")")) {
          return elements;
        }
      }
      depth += text.equals("(") ? 1 : text.equals(")") ? -1 : 0;
      if (text.equals("<") && tokens.get(index - 1).text.matches("(?i)ROW|MAP|ARRAY|MULTISET")) {
        typeDepth++;
      } else if (text.equals(">") && typeDepth > 0) {
        typeDepth--;
      }
    }
    throw createSyntaxError(")");
  }

  /** Reads up to the first of {@code terminators} or the end, and leaves the terminator unread. */
  ScriptTokens readUntil(String... terminators) {
    int start = index;
    while (hasNext() && List.of(terminators).stream().noneMatch(this::startsWith)) {
      index++;
    }
    return selectTokens(start, index);
  }

  List<Token> listRemainingTokens() {
    return tokens.subList(index, tokens.size());
  }

  /** Returns the remaining tokens separated by spaces, for a comparison with a pattern. */
  String formatTokens() {
    return String.join(" ", listRemainingTokens().stream().map(Token::text).toList());
  }

  void checkEnd() {
    if (hasNext()) {
      throw createSyntaxError("a comma or a semicolon");
    }
  }

  JobFileException createSyntaxError(String expected) {
    return new JobFileException(
        SqlErrorCode.SYNTAX_ERROR,
        getLineNumber(),
        "syntax error: expected %s, but found %s"
            .formatted(expected, hasNext() ? describeToken(tokens.get(index)) : "the end"));
  }

  JobFileException createError(String message) {
    return new JobFileException(SqlErrorCode.NOT_SUPPORTED, getLineNumber(), message);
  }

  static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** A string may be a password. */
  private static String describeToken(Token token) {
    return token.isString() ? "a string" : token.text;
  }

  private ScriptTokens selectTokens(int start, int end) {
    return new ScriptTokens(tokens.subList(start, end), getLineNumber());
  }
}
