package dev.ridethrough.formats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The fields of a JSON record whose value means something else than its text, according to the
 * schema that a Kafka Connect converter has written. Thread-safe.
 */
public final class ConnectTypes {
  static final ConnectTypes NONE = fromJsonSchema(JsonMapper.shared().missingNode(), Map.of());
  static final String DECIMAL_NAME = "org.apache.kafka.connect.data.Decimal";
  static final String VARIABLE_DECIMAL_NAME = "io.debezium.data.VariableScaleDecimal";

  private static final JsonNode EMPTY_SCHEMA = JsonMapper.shared().createObjectNode();

  /** Bounds the recursion through references and branches. */
  private static final int MAX_SEARCH_DEPTH = 200;

  /** {@code scale} applies to a decimal, of which a string is the unscaled value in Base64. */
  record FieldType(String name, @Nullable TimeEncoding timeEncoding, int scale) {
    static final FieldType PLAIN = new FieldType("", null, 0);

    /** The type of a value that lies too deep in its schema. */
    static final FieldType UNKNOWN = new FieldType("unknown", null, 0);

    private static FieldType fromName(JsonNode nameNode, JsonNode parameters) {
      String name = nameNode.asString("");
      TimeEncoding encoding = TimeEncoding.fromConnectName(name);
      // No column accepts the default scale.
      return encoding != null || name.equals(DECIMAL_NAME) || name.equals(VARIABLE_DECIMAL_NAME)
          ? new FieldType(name, encoding, parameters.path("scale").asInt(Integer.MAX_VALUE))
          : PLAIN;
    }
  }

  /**
   * A part of the schema, and the segments of a column's path that lie below it.
   *
   * @param value what the record has at that part; missing if that is unknown
   */
  private record Candidate(JsonNode schema, List<String> segments, JsonNode value) {
    Candidate withSchema(JsonNode newSchema) {
      return new Candidate(newSchema, segments, value);
    }

    /**
     * {@code key} is a property's name or an array's index, and has {@code segmentCount} segments.
     */
    Candidate selectChild(JsonNode childSchema, String key, int segmentCount) {
      return new Candidate(
          childSchema,
          segments.subList(segmentCount, segments.size()),
          value.at(JsonPointer.empty().appendProperty(key)));
    }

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

  /**
   * The value matches one of {@code alternatives}.
   *
   * @param keepsUndeclared whether an alternative that lacks the path is a reading of its own
   */
  private record Constraint(List<Candidate> alternatives, boolean keepsUndeclared) {}

  private final JsonNode root;

  /** Null for the schema of an envelope. */
  private final @Nullable JsonSchemaReferences references;

  private final boolean isEmpty;
  private final Map<String, List<FieldType>> typesByPath = new ConcurrentHashMap<>();

  private ConnectTypes(JsonNode root, @Nullable Map<String, JsonNode> referencedByName) {
    this.root = root;
    references = referencedByName == null ? null : new JsonSchemaReferences(root, referencedByName);
    isEmpty =
        referencedByName != null
            && !containsType(root)
            && referencedByName.values().stream().noneMatch(this::containsType);
  }

  /**
   * Returns the types of a record whose only field is the value at {@code path} of {@code record}.
   */
  ConnectTypes selectValue(String path, JsonNode record, String fieldName) {
    List<FieldType> types = listTypes(path, record);
    if (types.equals(List.of(FieldType.PLAIN))) {
      return NONE;
    }
    ConnectTypes selected = fromEnvelopeSchema(NONE.root);
    selected.typesByPath.put(fieldName, types);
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

  /** Returns the types that the schema's branches give the value at {@code path}; at least one. */
  List<FieldType> listTypes(String path) {
    return typesByPath.computeIfAbsent(
        path, _ -> new Search().listTypes(path, MissingNode.getInstance()));
  }

  /** The same, without the branches that {@code record} cannot match. */
  List<FieldType> listTypes(String path, JsonNode record) {
    List<FieldType> types = listTypes(path);
    return references == null || types.size() == 1 ? types : new Search().listTypes(path, record);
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

  /** One search for the types of a path. */
  private final class Search {
    private final Map<Candidate, Set<FieldType>> typesByCandidate = new HashMap<>();
    private final @Nullable JsonSchemaMatcher matcher =
        references == null ? null : new JsonSchemaMatcher(references);
    private boolean hasRecord;

    List<FieldType> listTypes(String path, JsonNode record) {
      hasRecord = !record.isMissingNode();
      Candidate start = new Candidate(root, splitName(path), record);
      List<Candidate> starts = new ArrayList<>();
      if (references == null) {
        addField("payload", root, start, starts);
      } else {
        starts.add(start);
      }
      // An envelope's schema has no branches.
      List<FieldType> types =
          starts.stream()
              .flatMap(candidate -> collectTypes(candidate, 0).stream())
              .limit(references == null ? 1 : Long.MAX_VALUE)
              .toList();
      return types.isEmpty() ? List.of(FieldType.PLAIN) : types;
    }

    /** Returns no type if the candidate does not declare the path. */
    private Set<FieldType> collectTypes(Candidate candidate, int depth) {
      boolean isLeaf = candidate.segments.isEmpty();
      FieldType ownType = isLeaf ? readType(candidate.schema) : FieldType.PLAIN;
      if (!ownType.equals(FieldType.PLAIN) || depth == MAX_SEARCH_DEPTH) {
        return Set.of(depth == MAX_SEARCH_DEPTH ? FieldType.UNKNOWN : ownType);
      }
      // The empty set ends a cycle of references.
      if (typesByCandidate.putIfAbsent(candidate, Set.of()) instanceof Set<FieldType> known) {
        return known;
      }
      Set<FieldType> types = new LinkedHashSet<>();
      boolean isTyped = false;
      for (Constraint constraint : listConstraints(candidate)) {
        Set<FieldType> union = new LinkedHashSet<>();
        boolean hasUndeclared = false;
        for (Candidate alternative : constraint.alternatives) {
          Set<FieldType> alternativeTypes = collectTypes(alternative, depth + 1);
          hasUndeclared |= alternativeTypes.isEmpty() && mayHaveChildren(alternative.schema);
          union.addAll(alternativeTypes);
        }
        if (hasUndeclared && constraint.keepsUndeclared && !union.isEmpty()) {
          union.add(FieldType.PLAIN);
        }
        isTyped |= !union.isEmpty() && !union.contains(FieldType.PLAIN);
        types.addAll(union);
      }
      if (isTyped) {
        types.remove(FieldType.PLAIN);
      } else if (isLeaf && !candidate.schema.path("type").asString("").equals("null")) {
        types.add(FieldType.PLAIN);
      }
      typesByCandidate.put(candidate, types);
      return types;
    }

    private List<Constraint> listConstraints(Candidate parent) {
      List<Constraint> constraints = new ArrayList<>();
      List<Candidate> children = new ArrayList<>();
      if (references == null || matcher == null) {
        addEnvelopeChildren(parent, children);
      } else {
        for (String keyword : List.of("oneOf", "anyOf")) {
          List<Candidate> branches =
              parent.schema.path(keyword).valueStream().map(parent::withSchema).toList();
          List<Candidate> matches =
              branches.stream()
                  .filter(each -> matcher.mayMatchBranch(each.schema, each.value))
                  .toList();
          // Without a record, a second reading makes the caller match the branches.
          constraints.add(new Constraint(matches.isEmpty() ? branches : matches, !hasRecord));
        }
        if (parent.schema.has("if")) {
          List<String> keywords =
              matcher.mayMatchBranch(parent.schema.path("if"), parent.value)
                  ? List.of("then", "else")
                  : List.of("else");
          constraints.add(
              new Constraint(
                  keywords.stream().map(parent.schema::path).map(parent::withSchema).toList(),
                  true));
        }
        JsonNode target = references.findTarget(parent.schema);
        if (target.isObject()) {
          children.add(parent.withSchema(target));
        }
        parent.schema.path("allOf").forEach(part -> children.add(parent.withSchema(part)));
        addJsonSchemaChildren(parent, children, constraints);
      }
      children.forEach(child -> constraints.add(new Constraint(List.of(child), false)));
      return constraints;
    }
  }

  private static void addEnvelopeChildren(Candidate parent, List<Candidate> candidates) {
    JsonNode schema = parent.schema;
    for (JsonNode field : schema.path("fields")) {
      addField(field.path("field").asString(""), field, parent, candidates);
    }
    addItem(schema.path("items"), parent, 1, candidates);
    if (schema.path("keys").path("type").asString("string").equals("string")) {
      addItem(schema.path("values"), parent, parent.segments.size(), candidates);
    } else if (!parent.segments.isEmpty()) {
      // A map with other keys is an array of pairs.
      Candidate pair = parent.selectChild(schema, parent.segments.getFirst(), 1);
      addField("0", schema.path("keys"), pair, candidates);
      addField("1", schema.path("values"), pair, candidates);
    }
  }

  private static void addJsonSchemaChildren(
      Candidate parent, List<Candidate> candidates, List<Constraint> constraints) {
    JsonNode schema = parent.schema;
    int earlierCount = candidates.size();
    schema
        .path("properties")
        .forEachEntry((name, child) -> addField(name, child, parent, candidates));
    if (candidates.size() == earlierCount && !schema.path("patternProperties").isEmpty()) {
      constraints.add(new Constraint(listPatternChildren(parent), true));
    } else if (candidates.size() == earlierCount) {
      addItem(schema.path("additionalProperties"), parent, parent.segments.size(), candidates);
    }
    JsonNode items = schema.path("items");
    addItem(items, parent, 1, candidates);
    for (int index = 0; items.isArray() && index < items.size(); index++) {
      addField(Integer.toString(index), items.get(index), parent, candidates);
    }
  }

  /** A path is normalized, so only the record has the name that selects a pattern. */
  private static List<Candidate> listPatternChildren(Candidate parent) {
    List<String> names =
        parent.value.propertyNames().stream().filter(name -> startsPath(name, parent)).toList();
    List<JsonNode> schemas = new ArrayList<>();
    boolean hasMatch = false;
    for (var entry : parent.schema.path("patternProperties").properties()) {
      Boolean isMatch = names.size() == 1 ? matchPattern(entry.getKey(), names.getFirst()) : null;
      if (isMatch == null || isMatch) {
        schemas.add(entry.getValue());
        hasMatch |= isMatch != null;
      }
    }
    JsonNode additional = parent.schema.path("additionalProperties");
    if (!hasMatch && !additional.equals(BooleanNode.FALSE)) {
      schemas.add(additional.isObject() ? additional : EMPTY_SCHEMA);
    }
    List<Candidate> children = new ArrayList<>();
    schemas.forEach(schema -> addItem(schema, parent, parent.segments.size(), children));
    return children;
  }

  /** Returns null if that is unknown. The name is a column's, apart from its case and padding. */
  private static @Nullable Boolean matchPattern(String pattern, String name) {
    try {
      return name.equals(name.strip()) ? Pattern.compile(pattern).matcher(name).find() : null;
    } catch (PatternSyntaxException _) {
      return null;
    }
  }

  private static boolean startsPath(String name, Candidate parent) {
    List<String> prefix = splitName(name);
    return prefix.size() <= parent.segments.size()
        && prefix.equals(parent.segments.subList(0, prefix.size()));
  }

  private static boolean mayHaveChildren(JsonNode schema) {
    return !schema.path("type").isString()
        || List.of("object", "array").contains(schema.path("type").asString());
  }

  private static void addField(
      String name, JsonNode schema, Candidate parent, List<Candidate> candidates) {
    if (startsPath(name, parent)) {
      candidates.add(parent.selectChild(schema, name, splitName(name).size()));
    }
  }

  /** An item's key is up to {@code maxKeyLength} segments, since that of a map may have dots. */
  private static void addItem(
      JsonNode schema, Candidate parent, int maxKeyLength, List<Candidate> candidates) {
    if (schema.isObject()) {
      for (int length = 1; length <= Math.min(maxKeyLength, parent.segments.size()); length++) {
        candidates.add(
            parent.selectChild(
                schema, String.join(".", parent.segments.subList(0, length)), length));
      }
    }
  }

  private static List<String> splitName(String name) {
    return ColumnNames.splitPath(ColumnNames.normalizeName(name));
  }
}
