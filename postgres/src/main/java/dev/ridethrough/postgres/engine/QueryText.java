package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.statement.Token.Kind;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Writes a query's tokens for the engine, whose grammar is PostgreSQL's with a few differences. */
final class QueryText {
  /**
   * Without these, {@code numeric} would have three fractional digits, and {@code float} 32 bits.
   */
  private static final Map<String, String> TYPE_NAMES =
      Map.of(
          "numeric", "decimal(38,12)",
          "decimal", "decimal(38,12)",
          "float", "double",
          "name", "text",
          "regtype", "text",
          "regclass", "text",
          "regproc", "text",
          "regnamespace", "text");

  private static final Map<String, String> CATALOG_OIDS =
      Map.of("pg_class", "1259", "pg_namespace", "2615", "pg_type", "1247", "pg_proc", "1255");

  /** Functions that are written without parentheses. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          "current_timestamp",
          "current_date",
          "localtimestamp",
          "current_user",
          "session_user",
          "current_role",
          "user",
          "current_catalog",
          "current_schema");

  private static final Token END = new Token(Kind.SYMBOL, "");

  private final List<Token> tokens;

  private QueryText(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Replaces each parameter with the SQL at its index in {@code parameters}. */
  static String formatQuery(List<Token> tokens, List<String> parameters) {
    QueryText text = new QueryText(new QueryText(tokens).dropCatalogQualifiers());
    StringJoiner sql = new StringJoiner(" ");
    for (int index = 0; index < text.tokens.size(); ) {
      index += text.writeTokens(index, parameters, sql);
    }
    return sql.toString();
  }

  private List<Token> dropCatalogQualifiers() {
    return IntStream.range(0, tokens.size())
        .filter(index -> !isCatalogQualifier(index) && !isCatalogQualifier(index - 1))
        .mapToObj(tokens::get)
        .toList();
  }

  private boolean isCatalogQualifier(int index) {
    return getToken(index).text().equals("pg_catalog") && hasText(index + 1, ".");
  }

  /** Returns the number of tokens that it has consumed. */
  private int writeTokens(int index, List<String> parameters, StringJoiner sql) {
    Token token = tokens.get(index);
    if (token.matchesText("operator") && hasText(index + 1, "(") && hasText(index + 3, ")")) {
      sql.add(getToken(index + 2).formatSql());
      return 4;
    }
    if (token.matchesText("collate")
        && Set.of("default", "C", "POSIX").contains(getToken(index + 1).text())) {
      return 2;
    }
    if (token.kind() == Kind.STRING && hasText(index + 1, "::") && hasText(index + 2, "regclass")) {
      String oid = CATALOG_OIDS.get(token.text().replace("pg_catalog.", ""));
      if (oid == null) {
        throw SqlState.NOT_SUPPORTED.createError(
            "regclass is not supported; look up the name in pg_class");
      }
      sql.add(oid);
      return 3;
    }
    if (token.matchesText("similar") && hasText(index + 1, "to")) {
      throw SqlState.NOT_SUPPORTED.createError("SIMILAR TO is not supported; use LIKE or ~");
    }
    if (token.kind() == Kind.PARAMETER) {
      int number = Integer.parseInt(token.text());
      if (number < 1 || number > parameters.size()) {
        throw SqlState.PARAMETER_NOT_FOUND.createError("there is no parameter $%d", number);
      }
      sql.add(parameters.get(number - 1));
    } else {
      sql.add(
          token.kind() == Kind.WORD && !hasText(index + 1, "(")
              ? formatWord(index)
              : token.formatSql());
    }
    return 1;
  }

  private String formatWord(int index) {
    String word = tokens.get(index).text();
    if (isTypePosition(index)) {
      return TYPE_NAMES.getOrDefault(word, word);
    }
    return KEYWORD_FUNCTIONS.contains(word) && !hasText(index - 1, ".") && !hasText(index - 1, "as")
        ? TextValues.quoteIdentifier(word) + "()"
        : word;
  }

  /** Returns whether the token follows {@code ::}, or the AS that ends a CAST. */
  private boolean isTypePosition(int index) {
    if (!hasText(index - 1, "as") || !hasText(index + 1, ")")) {
      return hasText(index - 1, "::");
    }
    int openIndex = index;
    for (int depth = 1; depth > 0 && openIndex > 0; ) {
      openIndex--;
      depth += hasText(openIndex, ")") ? 1 : hasText(openIndex, "(") ? -1 : 0;
    }
    return hasText(openIndex - 1, "cast");
  }

  private boolean hasText(int index, String text) {
    return getToken(index).matchesText(text);
  }

  private Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
  }
}
