package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A position in the tokens of one statement. */
public final class TokenReader {
  private static final Token END = new Token(Token.Kind.SYMBOL, "");

  /** The keywords that cannot name a column or a table without quotes. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          """
          all and any array as asc asymmetric both case cast collate cross current_catalog \
          current_date current_role current_schema current_time current_timestamp current_user \
          default desc distinct else end except false fetch for from full group having ilike in \
          inner intersect into is isnull join lateral leading left like limit localtime \
          localtimestamp natural not notnull null offset on only or order outer overlaps right \
          select session_user similar some symmetric table tablesample then to trailing true union \
          user using when where window with\
          """
              .split(" "));

  private final List<Token> tokens;
  private int index;

  public TokenReader(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns a symbol without text after the last token. */
  public Token peekToken(int distance) {
    return index + distance < tokens.size() ? tokens.get(index + distance) : END;
  }

  public Token readToken() {
    if (index == tokens.size()) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  public int getIndex() {
    return index;
  }

  boolean hasMore() {
    return index < tokens.size();
  }

  List<Token> readRest() {
    List<Token> rest = List.copyOf(tokens.subList(index, tokens.size()));
    index = tokens.size();
    return rest;
  }

  /** Returns whether the next token is one of {@code alternatives}. */
  public boolean hasText(String... alternatives) {
    return Stream.of(alternatives).anyMatch(peekToken(0)::matchesText);
  }

  /** Consumes the next token if it is one of {@code alternatives}. */
  public boolean acceptText(String... alternatives) {
    boolean isPresent = hasText(alternatives);
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  /** Consumes the next tokens if they are {@code texts}, in that order. */
  public boolean acceptSequence(String... texts) {
    boolean isPresent =
        IntStream.range(0, texts.length).allMatch(each -> peekToken(each).matchesText(texts[each]));
    index += isPresent ? texts.length : 0;
    return isPresent;
  }

  public String expectText(String... alternatives) {
    if (!hasText(alternatives)) {
      throw createSyntaxError();
    }
    return readToken().text();
  }

  /** Returns whether the next token is an identifier, and not a reserved keyword. */
  public boolean hasIdentifier() {
    Token token = peekToken(0);
    return token.kind() == Token.Kind.QUOTED_IDENTIFIER
        || (token.kind() == Token.Kind.WORD && !RESERVED_WORDS.contains(token.text()));
  }

  public String readIdentifier() {
    if (!hasIdentifier()) {
      throw createSyntaxError();
    }
    return readToken().text();
  }

  /** Reads an identifier or any keyword. */
  public String readName() {
    return peekToken(0).kind() == Token.Kind.WORD ? readToken().text() : readIdentifier();
  }

  /** Reads one or more elements between commas. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (acceptText(","));
    return elements;
  }

  public <T> T readParenthesized(Supplier<T> contentReader) {
    expectText("(");
    T content = contentReader.get();
    expectText(")");
    return content;
  }

  public void expectEnd() {
    if (index < tokens.size()) {
      throw createSyntaxError();
    }
  }

  public PostgresException createSyntaxError() {
    return index == tokens.size()
        ? SqlState.SYNTAX_ERROR.createError("syntax error at end of input")
        : SqlState.SYNTAX_ERROR.createError(
            "syntax error at or near \"%s\"", tokens.get(index).formatSql());
  }
}
