package dev.ridethrough.formats;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The fields of a JSON record whose value means something else than its text, according to the
 * schema that a Kafka Connect converter has written. Keys are normalized paths.
 *
 * @param decimalScales of the fields in which a string is an unscaled value in Base64
 */
public record ConnectTypes(
    Map<String, TimeEncoding> timeEncodings, Map<String, Integer> decimalScales) {
  static final ConnectTypes NONE = new ConnectTypes(Map.of(), Map.of());
  static final String DECIMAL_NAME = "org.apache.kafka.connect.data.Decimal";

  /** Reads a JSON Schema, in which a type's name is its title. */
  static ConnectTypes fromJsonSchema(JsonNode schema) {
    ConnectTypes types = new ConnectTypes(new HashMap<>(), new HashMap<>());
    types.addProperties("", schema);
    return types;
  }

  /** Reads the schema of a record that has the form {@code {"schema": ..., "payload": ...}}. */
  static ConnectTypes fromEnvelopeSchema(JsonNode schema) {
    ConnectTypes types = new ConnectTypes(new HashMap<>(), new HashMap<>());
    types.addFields("payload", schema);
    return types;
  }

  boolean isEmpty() {
    return timeEncodings.isEmpty() && decimalScales.isEmpty();
  }

  private void addProperties(String path, JsonNode schema) {
    addType(path, schema.path("title"), schema.path("connect.parameters"));
    schema.path("oneOf").forEach(branch -> addProperties(path, branch));
    schema
        .path("properties")
        .forEachEntry((name, child) -> addProperties(RecordTarget.joinPath(path, name), child));
  }

  private void addFields(String path, JsonNode schema) {
    addType(path, schema.path("name"), schema.path("parameters"));
    for (JsonNode field : schema.path("fields")) {
      addFields(RecordTarget.joinPath(path, field.path("field").asString("")), field);
    }
  }

  private void addType(String path, JsonNode name, JsonNode parameters) {
    TimeEncoding encoding = TimeEncoding.fromConnectName(name.asString(""));
    if (encoding != null) {
      timeEncodings.put(ColumnNames.normalizeName(path), encoding);
    } else if (name.asString("").equals(DECIMAL_NAME)) {
      // No column accepts the default scale.
      decimalScales.put(
          ColumnNames.normalizeName(path), parameters.path("scale").asInt(Integer.MAX_VALUE));
    }
  }
}
