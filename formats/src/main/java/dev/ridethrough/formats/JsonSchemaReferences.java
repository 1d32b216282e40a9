package dev.ridethrough.formats;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Resolves each {@code $ref} of a JSON Schema, and of the schemas that it refers to. Immutable. */
final class JsonSchemaReferences {
  private static final String DEFAULT_BASE_URI = "schema:/";

  /** By a name in the registry, by an absolute URI, and by that with an anchor. */
  private final Map<String, JsonNode> schemasByUri = new HashMap<>();

  private final IdentityHashMap<JsonNode, String> baseUrisByReference = new IdentityHashMap<>();

  /** The names in {@code referencedByName} are relative to the {@code $id} of {@code root}. */
  JsonSchemaReferences(JsonNode root, Map<String, JsonNode> referencedByName) {
    String rootUri = resolveUri(DEFAULT_BASE_URI, getId(root));
    addSchema(DEFAULT_BASE_URI, root);
    referencedByName.forEach(
        (name, schema) -> {
          schemasByUri.putIfAbsent(name, schema);
          addDocument(resolveUri(rootUri, name), schema);
        });
  }

  /** Returns the target of the {@code $ref} of {@code schema}, or a missing node. */
  JsonNode findTarget(JsonNode schema) {
    String baseUri = baseUrisByReference.get(schema);
    if (baseUri == null) {
      return MissingNode.getInstance();
    }
    String reference = schema.path("$ref").asString();
    String uri = resolveUri(baseUri, reference);
    if (!schemasByUri.containsKey(uri)) {
      uri = removeFragment(reference);
    }
    String fragment = getFragment(reference);
    boolean isPointer = fragment.isEmpty() || fragment.startsWith("/");
    return schemasByUri
        .getOrDefault(isPointer ? uri : uri + "#" + fragment, MissingNode.getInstance())
        .at(isPointer ? fragment : "");
  }

  private void addDocument(String uri, JsonNode schema) {
    schemasByUri.putIfAbsent(uri, schema);
    addSchema(uri, schema);
  }

  private void addSchema(String parentUri, JsonNode schema) {
    String id = getId(schema);
    String uri = resolveUri(parentUri, id);
    schemasByUri.putIfAbsent(uri, schema);
    // Before draft 2019-09, an anchor is the fragment of the $id.
    JsonNode anchor = schema.path("$anchor");
    schemasByUri.putIfAbsent(
        uri + "#" + (anchor.isString() ? anchor.asString() : getFragment(id)), schema);
    if (schema.path("$ref").isString()) {
      baseUrisByReference.put(schema, uri);
    }
    schema.valueStream().filter(JsonNode::isContainer).forEach(child -> addSchema(uri, child));
  }

  private static String getId(JsonNode schema) {
    return schema.path("$id").isString() ? schema.path("$id").asString() : "";
  }

  /** Returns the URI without its fragment. A name that is no URI stands for itself. */
  private static String resolveUri(String baseUri, String reference) {
    String path = removeFragment(reference);
    try {
      return path.isEmpty() ? baseUri : new URI(baseUri).resolve(new URI(path)).toString();
    } catch (URISyntaxException _) {
      return path;
    }
  }

  private static String removeFragment(String reference) {
    return reference.split("#", 2)[0];
  }

  /** Decodes the fragment, unless it has characters that a URI would have encoded. */
  private static String getFragment(String reference) {
    String fragment = reference.contains("#") ? reference.split("#", 2)[1] : "";
    try {
      return new URI("#" + fragment).getFragment();
    } catch (URISyntaxException _) {
      return fragment;
    }
  }
}
