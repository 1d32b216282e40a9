package dev.ridethrough.postgres.engine;

import static dev.ridethrough.postgres.engine.SyntaxNodes.createCall;
import static dev.ridethrough.postgres.engine.SyntaxNodes.findString;
import static dev.ridethrough.postgres.engine.SyntaxNodes.getText;
import static dev.ridethrough.postgres.engine.SyntaxNodes.hasClass;
import static dev.ridethrough.postgres.engine.SyntaxNodes.listChildren;

import dev.ridethrough.postgres.type.ParameterLiterals;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites a syntax tree in place, so that it reads only scans and calls only listed functions. No
 * table name reaches the engine, except that of a WITH clause in scope.
 */
final class QueryRewriter {
  private static final Set<String> JOIN_TYPES = Set.of("INNER", "LEFT", "RIGHT", "FULL", "OUTER");
  private static final Set<String> JOIN_FORMS = Set.of("REGULAR", "NATURAL", "CROSS");
  private static final Set<String> ROW_FUNCTIONS = Set.of("generate_series", "unnest");

  private final EngineConnection connection;
  private final StatementContext context;
  private final FunctionRewriter functions;
  private final List<ResultScan> scans = new ArrayList<>();
  private long catalogScanId;
  private boolean mayHideStatus;

  QueryRewriter(EngineConnection connection, StatementContext context) {
    this.connection = connection;
    this.context = context;
    this.functions = new FunctionRewriter(connection.getEngine(), context, this::getCatalogScanId);
  }

  void rewriteQuery(ObjectNode query) {
    mayHideStatus = !getText(query.path("from_table"), "type").equals("BASE_TABLE");
    visitNode(query, Set.of());
  }

  /** Returns whether the rows read so far include inexact ones that the output may not show. */
  boolean hasHiddenInexactRows() {
    return scans.stream()
        .anyMatch(
            scan ->
                scan.hasReadInexactRow()
                    && (mayHideStatus || scans.size() > 1 || scan.hasValueCondition()));
  }

  private void visitNode(JsonNode node, Set<String> outerNames) {
    if (!(node instanceof ObjectNode object)) {
      node.values().forEach(element -> visitNode(element, outerNames));
      return;
    }
    Set<String> withNames = visitWithClause(object, outerNames);
    if (getText(object, "type").equals("RECURSIVE_CTE_NODE")) {
      throw SqlState.NOT_SUPPORTED.createError("WITH RECURSIVE is not supported");
    }
    for (JsonNode item : object.path("select_list")) {
      if (getText(item, "alias").isEmpty()
          && !hasClass(item, "STAR")
          && !hasClass(item, "COLUMN_REF")) {
        ((ObjectNode) item).put("alias", deriveColumnName(item));
      }
    }
    if (object.path("column_names") instanceof ArrayNode names && names.size() == 3) {
      // A scan is known only by its table's name, without the schema.
      names.remove(0);
    }
    quoteNames(object);
    convertAnyToIn(object);
    convertArrayLiteral(object);
    List<ResultScan> selectScans = new ArrayList<>();
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      switch (field.getKey()) {
        case "cte_map" -> {}
        case "from_table" -> visitTable((ObjectNode) field.getValue(), withNames, selectScans);
        default -> visitNode(field.getValue(), withNames);
      }
    }
    mayHideStatus |= combinesRows(object);
    if (object.has("function_name")) {
      functions.rewriteCall(object);
    }
    if (object.path("where_clause") instanceof ObjectNode condition) {
      ResultScan.applyCondition(selectScans, condition, connection);
    }
  }

  /** The engine writes these names into the text of a query without quotes. */
  private static void quoteNames(ObjectNode node) {
    if (!getText(node, "relation_name").isEmpty()) {
      node.put("relation_name", TextValues.quoteIdentifier(getText(node, "relation_name")));
    }
    if (node.has("function_name")) {
      if (!Set.of("", "main", "information_schema")
          .contains(getText(node, "catalog") + getText(node, "schema"))) {
        throw SqlState.FUNCTION_NOT_FOUND.createError(
            "function %s.%s does not exist",
            getText(node, "schema"), getText(node, "function_name"));
      }
    }
  }

  private Set<String> visitWithClause(ObjectNode node, Set<String> outerNames) {
    Set<String> names = outerNames;
    for (JsonNode entry : node.path("cte_map").path("map")) {
      mayHideStatus = true;
      visitNode(entry.path("value"), names);
      names = new HashSet<>(names);
      names.add(getText(entry, "key"));
    }
    return names;
  }

  private void visitTable(ObjectNode table, Set<String> withNames, List<ResultScan> selectScans) {
    switch (getText(table, "type")) {
      case "BASE_TABLE" -> resolveTable(table, withNames, selectScans);
      case "JOIN" -> {
        if (!JOIN_TYPES.contains(getText(table, "join_type"))
            || !JOIN_FORMS.contains(getText(table, "ref_type"))) {
          throw SqlState.NOT_SUPPORTED.createError("a join must be inner, outer or cross");
        }
        visitTable((ObjectNode) table.path("left"), withNames, selectScans);
        visitTable((ObjectNode) table.path("right"), withNames, selectScans);
        visitNode(table.path("condition"), withNames);
      }
      case "TABLE_FUNCTION" -> visitTableFunction(table, withNames);
      case "SUBQUERY", "EXPRESSION_LIST", "EMPTY" -> visitNode(table, withNames);
      default ->
          throw SqlState.NOT_SUPPORTED.createError("FROM takes tables, joins and subqueries");
    }
  }

  private void resolveTable(ObjectNode table, Set<String> withNames, List<ResultScan> selectScans) {
    String schema = getText(table, "schema_name");
    String name = getText(table, "table_name");
    if (schema.isEmpty() && withNames.contains(name)) {
      return;
    }
    String alias = getText(table, "alias").isEmpty() ? name : getText(table, "alias");
    String macroName = schema.equals("information_schema") ? schema + "_" + name : name;
    String functionName = ScanFunction.NAME;
    long scanId;
    if ((schema.isEmpty() || schema.equals("information_schema"))
        && connection.getEngine().tableMacroNames().contains(macroName)) {
      functionName = Engine.NAME_PREFIX + macroName;
      scanId = getCatalogScanId();
    } else {
      ResultScan scan =
          new ResultScan(
              context, context.catalog().findTable(schema.isEmpty() ? null : schema, name), alias);
      scans.add(scan);
      if (table.path("column_name_alias").isEmpty()) {
        selectScans.add(scan);
      } else {
        mayHideStatus = true;
      }
      scanId = connection.addScan(scan.getLayout().columns(), scan::openCursor);
    }
    table.retain("column_name_alias").put("type", "TABLE_FUNCTION").put("alias", alias);
    table.set("function", createCall(functionName, List.of(SyntaxNodes.createInteger(scanId))));
  }

  /** As in PostgreSQL, any function is a table, whose column is named like its alias. */
  private void visitTableFunction(ObjectNode table, Set<String> withNames) {
    JsonNode call = table.path("function");
    String name = getText(call, "function_name");
    if (ROW_FUNCTIONS.contains(name)) {
      visitNode(call.path("children"), withNames);
      table.set("function", createCall(name, listChildren(call)));
    } else if (name.equals("pg_get_keywords")) {
      table.set(
          "function", createCall(Engine.NAME_PREFIX + name, List.of(SyntaxNodes.createInteger(0))));
      return;
    } else {
      visitNode(call, withNames);
      table.set("function", createCall("unnest", List.of(createCall("list_value", List.of(call)))));
    }
    if (table.path("column_name_alias").isEmpty() && !getText(table, "alias").isEmpty()) {
      table.putArray("column_name_alias").add(getText(table, "alias"));
    }
  }

  private long getCatalogScanId() {
    if (catalogScanId == 0) {
      catalogScanId =
          connection.addScan(Catalog.DESCRIPTION_COLUMNS, context.catalog()::describeColumns);
    }
    return catalogScanId;
  }

  /** Turns {@code x = ANY(array)} with a constant array into an IN list, which limits a scan. */
  private static void convertAnyToIn(ObjectNode node) {
    JsonNode call = node.at("/subquery/node/select_list/0");
    if (!getText(node, "subquery_type").equals("ANY")
        || !getText(node, "comparison_type").equals("COMPARE_EQUAL")
        || !getText(call, "function_name").equals("unnest")
        || !getText(node.at("/subquery/node/from_table"), "type").equals("EMPTY")
        || node.at("/subquery/node/where_clause").isObject()) {
      return;
    }
    JsonNode array = call.at("/children/0");
    List<JsonNode> operands = new ArrayList<>(List.of(node.path("child")));
    if (findString(array) instanceof String text) {
      ParameterLiterals.parseArray(text)
          .forEach(each -> operands.add(SyntaxNodes.createString(each)));
    } else if (getText(array, "type").equals("ARRAY_CONSTRUCTOR")) {
      operands.addAll(listChildren(array));
    } else {
      SyntaxNodes.replaceNode(
          node, createCall("array_contains", List.of(array, node.path("child"))));
      return;
    }
    SyntaxNodes.replaceNode(
        node,
        operands.size() == 1
            ? SyntaxNodes.createCast(SyntaxNodes.createString("f"), "BOOLEAN")
            : SyntaxNodes.createOperation("OPERATOR", "COMPARE_IN", operands));
  }

  /** The engine writes the text of an array in square brackets. */
  private static void convertArrayLiteral(ObjectNode node) {
    if (findString(node.path("child")) instanceof String text
        && text.startsWith("{")
        && hasClass(node, "CAST")
        && node.path("cast_type").toString().matches(".*\"(LIST|list)\".*")) {
      node.set(
          "child",
          createCall(
              "list_value",
              ParameterLiterals.parseArray(text).stream().map(SyntaxNodes::createString).toList()));
    }
  }

  private boolean combinesRows(ObjectNode node) {
    return hasClass(node, "WINDOW")
        || hasClass(node, "SUBQUERY")
        || getText(node, "type").equals("DISTINCT_MODIFIER")
        || !node.path("group_expressions").isEmpty()
        || connection
            .getEngine()
            .aggregateNames()
            .contains(getText(node, "function_name").toLowerCase(Locale.ROOT));
  }

  /** Returns the name that PostgreSQL gives a column without an alias. */
  private static String deriveColumnName(JsonNode expression) {
    String functionName = getText(expression, "function_name");
    return switch (getText(expression, "class")) {
      case "FUNCTION", "WINDOW" ->
          expression.path("is_operator").asBoolean(false)
              ? "?column?"
              : functionName.replace("count_star", "count");
      case "CAST" -> deriveColumnName(expression.path("child"));
      case "COLUMN_REF" ->
          expression.path("column_names").valueStream().toList().getLast().asString();
      case "CASE" -> "case";
      default -> getText(expression, "type").equals("OPERATOR_COALESCE") ? "coalesce" : "?column?";
    };
  }
}
