package dev.ridethrough.sql;

import dev.ridethrough.sql.ScriptTokens.Token;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SELECT of a view or of an INSERT statement.
 *
 * @param columnNames the names of its columns by position; empty if they keep their own
 */
record ScriptQuery(String name, List<String> columnNames, List<Token> tokens, int lineNumber) {
  /** Returns whether the query reads the view or table {@code relationName}. */
  boolean readsRelation(String relationName) {
    return followsKeyword(relationName, "FROM|JOIN|TABLE|,");
  }

  /** Returns whether a token that matches {@code keywordPattern} precedes the name. */
  boolean followsKeyword(String relationName, String keywordPattern) {
    return IntStream.range(1, tokens.size())
        .filter(index -> !tokens.get(index).isString())
        .filter(index -> tokens.get(index).getValue().equalsIgnoreCase(relationName))
        .anyMatch(index -> tokens.get(index - 1).text().matches("(?i)" + keywordPattern));
  }

  /** Returns the tokens that may name a column whose value the query reads. */
  List<Token> listValueTokens() {
    return IntStream.range(0, tokens.size())
        .filter(index -> !tokens.get(index).isString() && !isTimeArgument(index))
        .mapToObj(tokens::get)
        .toList();
  }

  /**
   * Returns one statement with {@code views} as its WITH clause. It starts at the line of its first
   * token, and every token keeps its line, so that an error names the line of the script.
   *
   * @param timeAliases the stored column of each computed event time, by its normalized name
   */
  DefinitionValue.SqlText formatSql(List<ScriptQuery> views, Map<String, String> timeAliases) {
    int firstLineNumber = (views.isEmpty() ? this : views.getFirst()).getFirstLineNumber();
    StringBuilder sql = new StringBuilder();
    String separator = "WITH ";
    for (ScriptQuery view : views) {
      sql.append(separator).append(quoteName(view.name)).append(" AS (");
      view.appendSelect(sql, firstLineNumber, false, timeAliases);
      sql.append(")");
      separator = ", ";
    }
    appendSelect(sql, firstLineNumber, !views.isEmpty(), timeAliases);
    return new DefinitionValue.SqlText(sql.toString(), firstLineNumber, null);
  }

  private int getFirstLineNumber() {
    return tokens.getFirst().lineNumber();
  }

  private void appendSelect(
      StringBuilder sql, int firstLineNumber, boolean followsViews, Map<String, String> aliases) {
    boolean isWrapped =
        !columnNames.isEmpty() || (followsViews && tokens.getFirst().matchesWord("WITH"));
    sql.append(isWrapped ? " SELECT * FROM (" : " ");
    int currentLineNumber =
        firstLineNumber + ScriptTokens.countLineEnds(sql.toString(), 0, sql.length());
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean isAdjacent = index > 0 && tokens.get(index - 1).end() == token.start();
      sql.append("\n".repeat(token.lineNumber() - currentLineNumber)).append(isAdjacent ? "" : " ");
      String column = aliases.get(ScriptTokens.normalizeName(token.getValue()));
      sql.append(column != null && isTimeArgument(index) ? quoteName(column) : token.text());
      currentLineNumber =
          token.lineNumber() + ScriptTokens.countLineEnds(token.text(), 0, token.text().length());
    }
    sql.append(isWrapped ? ") AS " + quoteName(name) : "");
    if (!columnNames.isEmpty()) {
      sql.append(
          columnNames.stream()
              .map(ScriptQuery::quoteName)
              .collect(Collectors.joining(", ", " (", ")")));
    }
  }

  private boolean isTimeArgument(int index) {
    return index > 3
        && (tokens.get(index - 2).matchesWord("DESCRIPTOR")
            || tokens.get(index - 1).matchesWord("OF")
            || (tokens.get(index - 3).matchesWord("OF") && tokens.get(index - 1).matchesWord(".")));
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
