package dev.ridethrough.postgres.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Builds and inspects nodes of the engine's syntax tree, in the form of json_serialize_sql. */
final class SyntaxNodes {
  static final JsonMapper MAPPER = JsonMapper.shared();
  static final String TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE";

  private SyntaxNodes() {}

  static String getText(JsonNode node, String field) {
    return node.path(field).isString() ? node.path(field).asString() : "";
  }

  static boolean hasClass(JsonNode node, String className) {
    return getText(node, "class").equals(className);
  }

  static List<JsonNode> listChildren(JsonNode node) {
    return node.path("children").valueStream().toList();
  }

  /** Returns null unless {@code node} is a string literal. */
  static @Nullable String findString(JsonNode node) {
    JsonNode value = node.at("/value/value");
    return hasClass(node, "CONSTANT") && value.isString() ? value.asString() : null;
  }

  /** Replaces the content of {@code node}, which keeps its alias. */
  static void replaceNode(ObjectNode node, ObjectNode replacement) {
    String alias = getText(node, "alias");
    node.removeAll().setAll(replacement).put("alias", alias);
  }

  static ObjectNode createString(@Nullable String text) {
    ObjectNode node = createExpression("CONSTANT", "VALUE_CONSTANT");
    ObjectNode value = node.putObject("value").put("is_null", text == null).put("value", text);
    value.putObject("type").put("id", text == null ? "NULL" : "VARCHAR");
    return node;
  }

  static ObjectNode createInteger(long number) {
    ObjectNode node = createExpression("CONSTANT", "VALUE_CONSTANT");
    node.putObject("value")
        .put("is_null", false)
        .put("value", number)
        .putObject("type")
        .put("id", "BIGINT");
    return node;
  }

  static ObjectNode createCast(JsonNode operand, String typeName) {
    ObjectNode node = createExpression("CAST", "OPERATOR_CAST").set("child", operand);
    node.putObject("cast_type").put("id", typeName);
    return node;
  }

  static ObjectNode createColumn(String tableAlias, String columnName) {
    ObjectNode node = createExpression("COLUMN_REF", "COLUMN_REF");
    node.putArray("column_names").add(tableAlias).add(columnName);
    return node;
  }

  static ObjectNode createCall(String functionName, List<? extends JsonNode> arguments) {
    ObjectNode node =
        createOperation("FUNCTION", "FUNCTION", arguments).put("function_name", functionName);
    node.putObject("order_bys").put("type", "ORDER_MODIFIER");
    return node;
  }

  static ObjectNode createOperation(
      String className, String type, List<? extends JsonNode> operands) {
    ObjectNode node = createExpression(className, type);
    node.putArray("children").addAll(operands);
    return node;
  }

  static ObjectNode createSelect(List<JsonNode> expressions) {
    ObjectNode node = MAPPER.createObjectNode().put("type", "SELECT_NODE");
    node.put("aggregate_handling", "STANDARD_HANDLING").putObject("cte_map");
    node.putObject("from_table").put("type", "EMPTY");
    node.putArray("select_list").addAll(expressions);
    return node;
  }

  private static ObjectNode createExpression(String className, String type) {
    return MAPPER.createObjectNode().put("class", className).put("type", type);
  }
}
