package dev.ridethrough.postgres.engine;

import static dev.ridethrough.postgres.engine.SyntaxNodes.createCall;
import static dev.ridethrough.postgres.engine.SyntaxNodes.createCast;
import static dev.ridethrough.postgres.engine.SyntaxNodes.createString;
import static dev.ridethrough.postgres.engine.SyntaxNodes.findString;
import static dev.ridethrough.postgres.engine.SyntaxNodes.getText;
import static dev.ridethrough.postgres.engine.SyntaxNodes.listChildren;
import static dev.ridethrough.postgres.engine.SyntaxNodes.replaceNode;

import dev.ridethrough.postgres.type.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Refuses each call of a function that is in neither functions.txt nor catalog.sql, and replaces
 * those that depend on the session with constants.
 */
record FunctionRewriter(Engine engine, StatementContext context, LongSupplier catalogScanId) {
  private static final Set<String> DIVISIONS = Set.of("/", "//", "%", "mod");

  /** The arguments of {@code call} must have been rewritten. */
  void rewriteCall(ObjectNode call) {
    String name = getText(call, "function_name").toLowerCase(Locale.ROOT);
    List<JsonNode> arguments = listChildren(call);
    ObjectNode replacement = findReplacement(name, arguments);
    if (replacement != null) {
      replaceNode(call, replacement);
    } else if (engine.scalarMacroNames().contains(name)) {
      replaceNode(call, createCall(Engine.NAME_PREFIX + name, arguments));
    } else if (!engine.builtInFunctionNames().contains(name)) {
      throw SqlState.FUNCTION_NOT_FOUND.createError("function %s does not exist", name);
    } else if (DIVISIONS.contains(name)
        && arguments.size() == 2
        && !isNonZeroConstant(arguments.getLast())) {
      // The engine would return NULL or infinity.
      call.putArray("children")
          .add(arguments.getFirst())
          .add(createCall(Engine.NAME_PREFIX + "check_divisor", arguments));
    }
  }

  private @Nullable ObjectNode findReplacement(String name, List<JsonNode> arguments) {
    return switch (name) {
      case "now", "current_timestamp", "transaction_timestamp" -> createTime(context.time());
      case "statement_timestamp", "clock_timestamp" -> createTime(Instant.now());
      case "current_date" -> createCast(createTime(context.time()), "DATE");
      case "localtimestamp" -> createCast(createTime(context.time()), "TIMESTAMP");
      case "user", "current_user", "session_user", "current_role" ->
          createString(context.settings().getValue("session_authorization"));
      case "current_database", "current_catalog" -> createString("ridethrough");
      case "current_schema" ->
          createString(context.catalog().listSearchedSchemas().stream().findFirst().orElse(null));
      case "current_schemas" ->
          createCall(
              "list_value",
              context.catalog().listSearchedSchemas().stream()
                  .map(SyntaxNodes::createString)
                  .toList());
      case "version" ->
          createString(
              "PostgreSQL %s (Ridethrough)"
                  .formatted(context.settings().getValue("server_version")));
      case "current_setting" -> createString(readSetting(arguments));
      // The engine parses the operator ~ as a match of the whole text.
      case "regexp_full_match" -> createCall("regexp_matches", arguments);
      case "~*" -> createCall("regexp_matches", appendArgument(arguments, createString("i")));
      case "!~*" -> createCall(Engine.NAME_PREFIX + "differs_ignoring_case", arguments);
      case "pg_table_is_visible" ->
          createCall(
              Engine.NAME_PREFIX + name,
              appendArgument(arguments, SyntaxNodes.createInteger(catalogScanId.getAsLong())));
      default -> null;
    };
  }

  private static boolean isNonZeroConstant(JsonNode node) {
    JsonNode value = node.at("/value/value");
    return SyntaxNodes.hasClass(node, "CONSTANT") && value.isNumber() && value.asDouble() != 0;
  }

  private @Nullable String readSetting(List<JsonNode> arguments) {
    String name = arguments.isEmpty() ? null : findString(arguments.getFirst());
    if (name == null) {
      throw SqlState.NOT_SUPPORTED.createError("current_setting needs a constant name");
    }
    return arguments.size() > 1
        ? context.settings().values().get(name)
        : context.settings().getValue(name);
  }

  private ObjectNode createTime(Instant time) {
    return createCast(
        createString(time.truncatedTo(ChronoUnit.MICROS).toString()), SyntaxNodes.TIMESTAMPTZ);
  }

  private static List<JsonNode> appendArgument(List<JsonNode> arguments, JsonNode argument) {
    List<JsonNode> all = new ArrayList<>(arguments);
    all.add(argument);
    return all;
  }
}
