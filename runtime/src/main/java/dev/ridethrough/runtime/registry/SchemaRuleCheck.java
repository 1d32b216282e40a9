package dev.ridethrough.runtime.registry;

import dev.ridethrough.core.plan.Column;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a schema whose rule set makes consumers transform what a job reads, as encryption does.
 * Without the transformation, a query would aggregate ciphertext.
 */
final class SchemaRuleCheck {
  private static final Set<String> FIELD_RULE_TYPES = Set.of("ENCRYPT", "CEL_FIELD");

  /** Every step of every column's path. */
  private final Set<String> fieldNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  SchemaRuleCheck(List<Column> columns) {
    columns.forEach(column -> fieldNames.addAll(List.of(column.name().split("\\.", -1))));
  }

  /** {@code schema} is the registry's response to a request with {@code findTags}. */
  void checkRules(JsonNode schema) throws IOException {
    for (String phase : List.of("encodingRules", "domainRules")) {
      for (JsonNode rule : schema.path("ruleSet").path(phase)) {
        if (!rule.path("disabled").asBoolean(false)
            && !rule.path("kind").asString("").equals("CONDITION")
            && !rule.path("mode").asString("").equals("WRITE")
            && !appliesOnlyToUndeclaredFields(rule, schema)) {
          throw new IOException(
              ("its ruleSet.%s has a rule, such as encryption, that may transform a declared column"
                      + " on reading; rules are not supported, so read a topic without it")
                  .formatted(phase));
        }
      }
    }
  }

  /** The response lists neither the tags in referenced schemas nor the aliases of a field. */
  private boolean appliesOnlyToUndeclaredFields(JsonNode rule, JsonNode schema) {
    List<JsonNode> ruleTags = rule.path("tags").valueStream().toList();
    String text = schema.path("schema").asString("");
    boolean hasUnlistedInlineTag =
        schema.path("schemaTags").isEmpty()
            && ruleTags.stream().anyMatch(tag -> text.contains(tag.toString()));
    if (!FIELD_RULE_TYPES.contains(rule.path("type").asString(""))
        || ruleTags.isEmpty()
        || hasUnlistedInlineTag
        || !schema.path("references").isEmpty()
        || text.contains("\"aliases\"")) {
      return false;
    }
    Stream<String> inlinePaths =
        schema
            .path("schemaTags")
            .valueStream()
            .filter(entry -> entry.path("tags").valueStream().anyMatch(ruleTags::contains))
            .map(entry -> entry.path("schemaEntity").path("entityPath").asString(""));
    Stream<String> metadataPaths =
        schema
            .path("metadata")
            .path("tags")
            .propertyStream()
            .filter(entry -> entry.getValue().valueStream().anyMatch(ruleTags::contains))
            .map(entry -> entry.getKey());
    // A last step that is no plain name has a wildcard.
    return Stream.concat(inlinePaths, metadataPaths)
        .map(path -> path.substring(path.lastIndexOf('.') + 1))
        .allMatch(name -> name.matches("\\w+") && !fieldNames.contains(name));
  }
}
