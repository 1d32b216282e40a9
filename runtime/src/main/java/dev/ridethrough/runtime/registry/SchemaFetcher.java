package dev.ridethrough.runtime.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.WriterSchema.Document;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Fetches the definitions of one subject's schemas. Thread-safe.
 *
 * <p>A numeric ID is unique only within a context, which a qualified subject names by a prefix such
 * as {@code :.east:}. The registry searches all contexts for an unqualified subject that has the
 * ID, and without a match returns whatever has that ID in the default context.
 */
final class SchemaFetcher {
  /** Limits the text of one schema with its references. */
  static final int MAX_CHARACTER_COUNT = 4 << 20;

  private static final int MAX_REFERENCE_COUNT = 200;
  private static final int MAX_CONTEXTS_REQUEST_COUNT = 2;
  private static final String DEFAULT_CONTEXT_PREFIX = ":.:";
  private static final String UNUSED_CONTEXT_PREFIX = ":.ridethrough-unused:";
  private static final Pattern CONTEXT_PREFIX = Pattern.compile("^:(\\.[^:]*):?");

  private final RegistryApi api;
  private final String subject;
  private final SchemaRuleCheck ruleCheck;

  SchemaFetcher(RegistryApi api, String subject, SchemaRuleCheck ruleCheck) {
    this.api = api;
    this.subject = subject;
    this.ruleCheck = ruleCheck;
  }

  /**
   * Returns null if the registry has no such schema. {@code knownPrefix} is from an earlier call.
   */
  @Nullable SchemaDefinition fetchDefinition(SchemaId id, @Nullable String knownPrefix)
      throws IOException {
    JsonNode schema = api.findSchema(formatPath(id));
    if (schema == null) {
      return null;
    }
    String contextPrefix = knownPrefix != null ? knownPrefix : resolveContextPrefix(id, schema);
    if (schema.hasNonNull("ruleSet")) {
      ruleCheck.checkRules(api.fetchSchema(addParameter(formatPath(id), "findTags=*")));
    }
    var definition =
        new SchemaDefinition(
            schema.path("schemaType").asString("AVRO"), contextPrefix, new ArrayList<>());
    if (definition.type().equals("PROTOBUF")) {
      schema = api.fetchSchema(addFormat(formatPath(id), definition));
    }
    addDocuments("schema-" + id, schema, contextPrefix, new HashSet<>(), definition);
    return definition;
  }

  private String formatPath(SchemaId id) {
    return formatPath(id, subject);
  }

  private static String formatPath(SchemaId id, String subject) {
    return switch (id) {
      case SchemaId.Numeric(int value) ->
          "/schemas/ids/" + value + "?subject=" + encodeSubject(subject);
      case SchemaId.Guid guid -> "/schemas/guids/" + guid.value();
    };
  }

  /** Throws if the schema may be that of another context than the producer's. */
  private String resolveContextPrefix(SchemaId id, JsonNode schema) throws IOException {
    if (!(id instanceof SchemaId.Numeric(int value))) {
      List<JsonNode> ids =
          schema.path("references").isEmpty() ? List.of() : api.fetchList(formatPath(id) + "/ids");
      return ids.isEmpty()
          ? DEFAULT_CONTEXT_PREFIX
          : ":" + ids.getFirst().path("context").asString(".") + ":";
    }
    if (CONTEXT_PREFIX.matcher(subject).find()) {
      return getContextPrefix(subject);
    }
    String foundSubject = schema.path("subject").asString("");
    if (isOwnSubject(foundSubject) || !mayHaveSeveralContexts(id, schema)) {
      return getContextPrefix(foundSubject);
    }
    String path = "/schemas/ids/" + value + "/versions?deleted=true&subject=";
    return api.fetchList(path + encodeSubject(subject)).stream()
        .map(version -> version.path("subject").asString(""))
        .filter(this::isOwnSubject)
        .map(SchemaFetcher::getContextPrefix)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    ("the registry may have several contexts, and subject=%s has that ID in none;"
                         + " set source.kafka.subject to the producer's subject, or to its context,"
                         + " such as ':.east:', or ':.:' for the default one")
                        .formatted(subject)));
  }

  /**
   * A proxy may hide the route, also by closing every connection. That counts as an absent route
   * only if it recurs between successful requests for the schema.
   */
  private boolean mayHaveSeveralContexts(SchemaId id, JsonNode schema) throws IOException {
    for (int requestCount = 0; requestCount < MAX_CONTEXTS_REQUEST_COUNT; requestCount++) {
      try {
        List<JsonNode> contexts = api.fetchPermittedList("/contexts").orElse(null);
        if (contexts == null || !contexts.isEmpty()) {
          return contexts == null || contexts.size() > 1;
        }
        break;
      } catch (IOException e) {
        if (!RegistryConnection.isBrokenConnection(e)) {
          throw e;
        }
        api.fetchSchema(formatPath(id));
      }
    }
    // Only a registry without contexts has the ID in a context that does not exist.
    return !schema.path("subject").asString("").isEmpty()
        || !api.hasSchema(formatPath(id, UNUSED_CONTEXT_PREFIX));
  }

  private boolean isOwnSubject(String qualifiedSubject) {
    return removeContextPrefix(qualifiedSubject).equals(subject);
  }

  /** Adds the references of {@code schema}, depth first, and then the schema itself. */
  private void addDocuments(
      String name,
      JsonNode schema,
      String contextPrefix,
      Set<String> referenceNames,
      SchemaDefinition definition)
      throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String referenceName = reference.path("name").asString("");
      if (referenceNames.add(referenceName) && referenceNames.size() <= MAX_REFERENCE_COUNT) {
        String target = qualifySubject(reference.path("subject").asString(""), contextPrefix);
        String path =
            "/subjects/"
                + encodeSubject(target)
                + "/versions/"
                + reference.path("version").asInt(-1);
        // A message stays readable after a soft deletion of what its schema refers to.
        JsonNode referenced =
            api.fetchSchema(addParameter(addFormat(path, definition), "deleted=true"));
        addDocuments(
            referenceName, referenced, getContextPrefix(target), referenceNames, definition);
      }
    }
    definition.documents().add(new Document(name, schema.path("schema").asString("")));
    if (referenceNames.size() > MAX_REFERENCE_COUNT
        || definition.countCharacters() > MAX_CHARACTER_COUNT) {
      throw new IOException(
          "it has more than %d references or %d characters"
              .formatted(MAX_REFERENCE_COUNT, MAX_CHARACTER_COUNT));
    }
  }

  /** A reference is in its parent's context unless it names another one than the default. */
  private static String qualifySubject(String subject, String parentPrefix) {
    return getContextPrefix(subject).equals(DEFAULT_CONTEXT_PREFIX)
            && !parentPrefix.equals(DEFAULT_CONTEXT_PREFIX)
        ? parentPrefix + removeContextPrefix(subject)
        : subject;
  }

  private static String getContextPrefix(String subject) {
    Matcher matcher = CONTEXT_PREFIX.matcher(subject);
    return matcher.find() ? ":" + matcher.group(1) + ":" : DEFAULT_CONTEXT_PREFIX;
  }

  private static String removeContextPrefix(String subject) {
    return CONTEXT_PREFIX.matcher(subject).replaceFirst("");
  }

  private static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  private static String addFormat(String path, SchemaDefinition definition) {
    return definition.type().equals("PROTOBUF") ? addParameter(path, "format=serialized") : path;
  }

  private static String addParameter(String path, String parameter) {
    return path + (path.contains("?") ? "&" : "?") + parameter;
  }
}
