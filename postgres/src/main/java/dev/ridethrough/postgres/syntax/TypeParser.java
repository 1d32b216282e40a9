package dev.ridethrough.postgres.syntax;

import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.statement.TokenReader;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Parses the name of a type. */
record TypeParser(TokenReader tokens) {
  private static final Map<String, String> INTERNAL_NAMES =
      Map.of(
          "smallint", "int2",
          "int", "int4",
          "integer", "int4",
          "bigint", "int8",
          "real", "float4",
          "float", "float8",
          "decimal", "numeric",
          "dec", "numeric",
          "boolean", "bool",
          "char", "bpchar");
  private static final String[] INTERVAL_FIELDS = {
    "year", "month", "day", "hour", "minute", "second"
  };

  /** Returns whether the next tokens are a type and a string, such as {@code DATE '2027-01-01'}. */
  boolean hasTypedLiteral() {
    return tokens.hasIdentifier()
        && (tokens.peekToken(1).kind() == Token.Kind.STRING
            || (tokens.hasText("timestamp", "time", "double")
                && Stream.of("with", "without", "precision")
                    .anyMatch(tokens.peekToken(1)::matchesText)));
  }

  Expression parseTypedLiteral() {
    Expression.Cast type = parseType(Expression.NULL);
    if (tokens.peekToken(0).kind() != Token.Kind.STRING) {
      throw tokens.createSyntaxError();
    }
    String text = tokens.readToken().text();
    if (type.typeName().equals("interval") && tokens.hasText(INTERVAL_FIELDS)) {
      String field = tokens.readToken().text();
      if (!text.matches(field.equals("second") ? "[-+]?[\\d.]+" : "[-+]?\\d+")
          || tokens.hasText("to", "(")) {
        throw createFieldError();
      }
      text += " " + field;
    }
    return new Expression.Cast(
        new Expression.Literal(Expression.Literal.Kind.STRING, text),
        type.typeName(),
        type.modifiers(),
        false);
  }

  /** Returns the cast of {@code operand} to the type. */
  Expression.Cast parseType(Expression operand) {
    tokens.acceptSequence("pg_catalog", ".");
    String name;
    if (tokens.acceptSequence("double", "precision")) {
      name = "float8";
    } else if (tokens.acceptSequence("character", "varying")) {
      name = "varchar";
    } else {
      boolean isQuoted = tokens.peekToken(0).kind() == Token.Kind.QUOTED_IDENTIFIER;
      name = tokens.readIdentifier();
      name = isQuoted ? name : INTERNAL_NAMES.getOrDefault(name, name);
    }
    List<Integer> modifiers =
        tokens.hasText("(")
            ? tokens.readParenthesized(() -> tokens.readList(this::parseModifier))
            : List.of();
    if (name.startsWith("time") && !tokens.acceptSequence("without", "time", "zone")) {
      name += tokens.acceptSequence("with", "time", "zone") ? "tz" : "";
    }
    if (name.equals("interval") && tokens.hasText(INTERVAL_FIELDS)) {
      throw createFieldError();
    }
    return new Expression.Cast(operand, name, modifiers, tokens.acceptSequence("[", "]"));
  }

  private int parseModifier() {
    if (!tokens.peekToken(0).text().matches("\\d{1,8}")) {
      throw tokens.createSyntaxError();
    }
    return Integer.parseInt(tokens.readToken().text());
  }

  private static PostgresException createFieldError() {
    return SqlState.NOT_SUPPORTED.createError(
        "these fields of an interval are not supported; write the units inside the text, as in"
            + " INTERVAL '1 day 2 hours'");
  }
}
