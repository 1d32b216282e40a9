package dev.ridethrough.formats;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The fields of a JSON record whose value means something else than its text, according to the
 * schema that a Kafka Connect converter has written. Thread-safe.
 */
public final class ConnectTypes {
  static final ConnectTypes NONE = fromJsonSchema(JsonMapper.shared().missingNode(), Map.of());
  static final String DECIMAL_NAME = "org.apache.kafka.connect.data.Decimal";
  static final String VARIABLE_DECIMAL_NAME = "io.debezium.data.VariableScaleDecimal";

  /** {@code scale} applies to a decimal, of which a string is the unscaled value in Base64. */
  record FieldType(String name, @Nullable TimeEncoding timeEncoding, int scale) {
    private static final FieldType PLAIN = new FieldType("", null, 0);

    private static FieldType fromName(JsonNode nameNode, JsonNode parameters) {
      String name = nameNode.asString("");
      TimeEncoding encoding = TimeEncoding.fromConnectName(name);
      // No column accepts the default scale.
      return encoding != null || name.equals(DECIMAL_NAME) || name.equals(VARIABLE_DECIMAL_NAME)
          ? new FieldType(name, encoding, parameters.path("scale").asInt(Integer.MAX_VALUE))
          : PLAIN;
    }
  }

  /** A part of the schema, and the segments of a column's path that lie below it. */
  private record Candidate(JsonNode schema, List<String> segments) {
    /** Equal texts in two documents may refer to different schemas. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Candidate candidate
          && schema == candidate.schema
          && segments.equals(candidate.segments);
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(schema) + segments.size();
    }
  }

  private final JsonNode root;

  /** Null for the schema of an envelope. */
  private final @Nullable JsonSchemaReferences references;

  private final boolean isEmpty;
  private final Map<String, FieldType> typesByPath = new ConcurrentHashMap<>();

  private ConnectTypes(JsonNode root, @Nullable Map<String, JsonNode> referencedByName) {
    this.root = root;
    references = referencedByName == null ? null : new JsonSchemaReferences(root, referencedByName);
    isEmpty =
        referencedByName != null
            && !containsType(root)
            && referencedByName.values().stream().noneMatch(this::containsType);
  }

  /** Returns the types of a record whose only field is this one's value at {@code path}. */
  ConnectTypes selectValue(String path, String fieldName) {
    FieldType type = findType(path);
    if (type.equals(FieldType.PLAIN)) {
      return NONE;
    }
    ConnectTypes selected = fromEnvelopeSchema(NONE.root);
    selected.typesByPath.put(fieldName, type);
    return selected;
  }

  /** Reads a JSON Schema, in which a type's name is its title. */
  static ConnectTypes fromJsonSchema(JsonNode schema, Map<String, JsonNode> referencedByName) {
    return new ConnectTypes(schema, referencedByName);
  }

  /** Reads the schema of a record that has the form {@code {"schema": ..., "payload": ...}}. */
  static ConnectTypes fromEnvelopeSchema(JsonNode schema) {
    return new ConnectTypes(schema, null);
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Returns the type of the value at {@code path}, whose name is empty for a plain one. */
  FieldType findType(String path) {
    return typesByPath.computeIfAbsent(path, this::searchSchema);
  }

  private boolean containsType(JsonNode schema) {
    return !readType(schema).equals(FieldType.PLAIN)
        || schema.valueStream().anyMatch(this::containsType);
  }

  private FieldType readType(JsonNode schema) {
    return references == null
        ? FieldType.fromName(schema.path("name"), schema.path("parameters"))
        : FieldType.fromName(schema.path("title"), schema.path("connect.parameters"));
  }

  private FieldType searchSchema(String path) {
    List<String> segments = splitName(path);
    Queue<Candidate> candidates = new ArrayDeque<>();
    if (references == null) {
      addField("payload", root, segments, candidates);
    } else {
      candidates.add(new Candidate(root, segments));
    }
    Set<Candidate> followedReferences = new HashSet<>();
    for (Candidate candidate; (candidate = candidates.poll()) != null; ) {
      JsonNode schema = candidate.schema;
      if (candidate.segments.isEmpty() && !readType(schema).equals(FieldType.PLAIN)) {
        return readType(schema);
      }
      if (references == null) {
        addEnvelopeChildren(schema, candidate.segments, candidates);
        continue;
      }
      Candidate target = new Candidate(references.findTarget(schema), candidate.segments);
      if (target.schema.isObject() && followedReferences.add(target)) {
        candidates.add(target);
      }
      addJsonSchemaChildren(schema, candidate.segments, candidates);
    }
    return FieldType.PLAIN;
  }

  private static void addEnvelopeChildren(
      JsonNode schema, List<String> segments, Queue<Candidate> candidates) {
    for (JsonNode field : schema.path("fields")) {
      addField(field.path("field").asString(""), field, segments, candidates);
    }
    addItem(schema.path("items"), segments, 1, candidates);
    if (schema.path("keys").path("type").asString("string").equals("string")) {
      addItem(schema.path("values"), segments, segments.size(), candidates);
    } else if (!segments.isEmpty()) {
      // A map with other keys is an array of pairs.
      addField("0", schema.path("keys"), segments.subList(1, segments.size()), candidates);
      addField("1", schema.path("values"), segments.subList(1, segments.size()), candidates);
    }
  }

  private static void addJsonSchemaChildren(
      JsonNode schema, List<String> segments, Queue<Candidate> candidates) {
    for (String keyword : List.of("oneOf", "anyOf", "allOf")) {
      schema.path(keyword).forEach(branch -> candidates.add(new Candidate(branch, segments)));
    }
    int earlierCount = candidates.size();
    schema
        .path("properties")
        .forEachEntry((name, child) -> addField(name, child, segments, candidates));
    if (candidates.size() == earlierCount) {
      addItem(schema.path("additionalProperties"), segments, segments.size(), candidates);
    }
    JsonNode items = schema.path("items");
    addItem(items, segments, 1, candidates);
    for (int index = 0; items.isArray() && index < items.size(); index++) {
      addField(Integer.toString(index), items.get(index), segments, candidates);
    }
  }

  private static void addField(
      String name, JsonNode schema, List<String> segments, Queue<Candidate> candidates) {
    List<String> prefix = splitName(name);
    if (prefix.size() <= segments.size() && prefix.equals(segments.subList(0, prefix.size()))) {
      candidates.add(new Candidate(schema, segments.subList(prefix.size(), segments.size())));
    }
  }

  /** An item's key is up to {@code maxKeyLength} segments, since that of a map may have dots. */
  private static void addItem(
      JsonNode schema, List<String> segments, int maxKeyLength, Queue<Candidate> candidates) {
    if (schema.isObject()) {
      for (int length = 1; length <= Math.min(maxKeyLength, segments.size()); length++) {
        candidates.add(new Candidate(schema, segments.subList(length, segments.size())));
      }
    }
  }

  private static List<String> splitName(String name) {
    return ColumnNames.splitPath(ColumnNames.normalizeName(name));
  }
}
