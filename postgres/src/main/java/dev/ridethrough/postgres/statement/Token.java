package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.type.TextValues;
import java.util.List;

/** A lexical element. {@code text} is unquoted, and in lower case for a word. */
public record Token(Kind kind, String text) {
  /** What a token is. */
  public enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    /** Its text is the parameter's number. */
    PARAMETER,
    SYMBOL
  }

  /** Returns {@code name} as PostgreSQL's {@code quote_ident} does. */
  public static String quoteIfNeeded(String name) {
    return name.matches("[a-z_][a-z0-9_]*")
            && new TokenReader(List.of(new Token(Kind.WORD, name))).hasIdentifier()
        ? name
        : TextValues.quoteIdentifier(name);
  }

  /** Returns whether this is the keyword or symbol {@code expectedText}. */
  public boolean matchesText(String expectedText) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expectedText);
  }

  public String formatSql() {
    return switch (kind) {
      case QUOTED_IDENTIFIER -> TextValues.quoteIdentifier(text);
      case STRING -> TextValues.quoteLiteral(text);
      case PARAMETER -> "$" + text;
      case WORD, NUMBER, SYMBOL -> text;
    };
  }
}
