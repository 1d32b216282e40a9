package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives the engine's errors, which have only a text, a SQLSTATE. */
final class EngineErrors {
  /** The last line that names a kind of error, up to the excerpt of the rewritten query. */
  private static final Pattern MESSAGE =
      Pattern.compile(
          "(?s)(?:.*\\nError: |Query failed: )?([\\w ]+) Error: (.*?)(?:\\s+LINE \\d+:.*)?");

  private static final Pattern ALIAS = Pattern.compile(Engine.NAME_PREFIX + "\\d+");

  /** The first pattern that occurs in a message decides. */
  private static final List<Map.Entry<Pattern, SqlState>> STATES =
      List.of(
          createRule("expression depth", SqlState.LIMIT_EXCEEDED),
          createRule("^Parser", SqlState.SYNTAX_ERROR),
          createRule("^Out of Range|out of range", SqlState.NUMBER_OUT_OF_RANGE),
          createRule("^Conversion", SqlState.NUMBER_OUT_OF_RANGE),
          createRule("GROUP BY|aggregate", SqlState.INVALID_GROUPING),
          createRule("More than one row", SqlState.MORE_THAN_ONE_ROW),
          createRule("^Binder", SqlState.INVALID_QUERY),
          createRule("^Invalid Input", SqlState.INVALID_ARGUMENT));

  private EngineErrors() {}

  static PostgresException convertError(SQLException cause, Map<String, String> namesByAlias) {
    Matcher message = MESSAGE.matcher(String.valueOf(cause.getMessage()));
    if (!message.matches()) {
      return PostgresException.fromCause(cause);
    }
    if (message.group(1).equals("Out of Memory")) {
      return SqlState.OUT_OF_MEMORY.createError(
          "the gateway's memory for queries is used up; add a condition on window_end, or increase"
              + " the gateway's heap");
    }
    String text =
        ALIAS
            .matcher(message.group(2).replaceAll("(?m)^\\s+at .*", "").strip())
            .replaceAll(
                alias -> Matcher.quoteReplacement(namesByAlias.getOrDefault(alias.group(), "")));
    if (message.group(1).equals("Not implemented")) {
      return SqlState.NOT_SUPPORTED.createError("this form of query is not supported: %s", text);
    }
    return STATES.stream()
        .filter(rule -> rule.getKey().matcher(message.group(1) + ": " + text).find())
        .map(rule -> new PostgresException(rule.getValue(), text))
        .findFirst()
        .orElseGet(() -> PostgresException.fromCause(cause));
  }

  private static Map.Entry<Pattern, SqlState> createRule(String regex, SqlState state) {
    return Map.entry(Pattern.compile(regex), state);
  }
}
