package dev.ridethrough.formats;

import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Excludes the branches of a JSON Schema that a value cannot match. It reads only the keywords that
 * commonly tell branches apart, so it is no validator. Each instance serves one record.
 */
final class JsonSchemaMatcher {
  /** Bounds the time and the recursion depth that one branch takes. */
  private static final int MAX_STEP_COUNT = 200;

  private final JsonSchemaReferences references;
  private int stepCount;

  JsonSchemaMatcher(JsonSchemaReferences references) {
    this.references = references;
  }

  /** Returns true for a missing {@code value}, which stands for any value. */
  boolean mayMatchBranch(JsonNode branch, JsonNode value) {
    stepCount = 0;
    return mayMatchSchema(branch, value);
  }

  private boolean mayMatchSchema(JsonNode schema, JsonNode value) {
    if (!schema.isObject() || value.isMissingNode() || ++stepCount > MAX_STEP_COUNT) {
      return true;
    }
    Predicate<JsonNode> isEqual =
        constant ->
            constant.isNumber() && value.isNumber()
                ? constant.decimalValue().compareTo(value.decimalValue()) == 0
                : constant.equals(value);
    // Kafka Connect declares a decimal as a number, also where it writes Base64.
    boolean isDecimal = schema.path("title").asString("").equals(ConnectTypes.DECIMAL_NAME);
    return (isDecimal || acceptsAny(schema.path("type"), type -> hasType(value, type.asString(""))))
        && (!schema.has("const") || isEqual.test(schema.path("const")))
        && acceptsAny(schema.path("enum"), isEqual)
        && (!value.isObject() || mayMatchProperties(schema, value))
        && mayMatchSchema(references.findTarget(schema), value)
        && schema.path("allOf").valueStream().allMatch(part -> mayMatchSchema(part, value))
        && acceptsAny(schema.path("oneOf"), branch -> mayMatchSchema(branch, value))
        && acceptsAny(schema.path("anyOf"), branch -> mayMatchSchema(branch, value));
  }

  private boolean mayMatchProperties(JsonNode schema, JsonNode object) {
    JsonNode properties = schema.path("properties");
    boolean isClosed =
        !schema.path("additionalProperties").asBoolean(true) && !schema.has("patternProperties");
    return schema.path("required").valueStream().allMatch(name -> object.has(name.asString("")))
        && (!isClosed || object.propertyNames().stream().allMatch(properties::has))
        && object
            .propertyStream()
            .allMatch(entry -> mayMatchSchema(properties.path(entry.getKey()), entry.getValue()));
  }

  /** {@code options} is one option, an array of them, or missing, which accepts everything. */
  private static boolean acceptsAny(JsonNode options, Predicate<JsonNode> test) {
    return options.isArray()
        ? options.valueStream().anyMatch(test)
        : options.isMissingNode() || test.test(options);
  }

  private static boolean hasType(JsonNode value, String type) {
    return switch (type) {
      case "null" -> value.isNull();
      case "boolean" -> value.isBoolean();
      case "string" -> value.isString();
      case "number" -> value.isNumber();
      case "integer" -> value.canConvertToExactIntegral();
      case "array" -> value.isArray();
      case "object" -> value.isObject();
      default -> true;
    };
  }
}
