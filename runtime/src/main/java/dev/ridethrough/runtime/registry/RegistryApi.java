package dev.ridethrough.runtime.registry;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;

/**
 * Reads resources from the URLs of one registry, which are replicas. An error quotes nothing of a
 * response's body, since a job file may name any server. Thread-safe.
 */
final class RegistryApi {
  private static final int SCHEMA_NOT_FOUND_CODE = 40403;

  /** Returns null if the response confirms that the resource is absent. */
  private interface ResponseParser {
    @Nullable JsonNode parseResponse(int status, JsonNode body) throws IOException;
  }

  private final List<String> urls;
  private final RegistryConnection connection;
  private volatile int preferredUrlIndex;

  RegistryApi(List<String> urls, RegistryConnection connection) {
    this.urls = urls;
    this.connection = connection;
  }

  String getPreferredUrl() {
    return urls.get(preferredUrlIndex);
  }

  /** Returns null if every URL that responds has no such schema. */
  @Nullable JsonNode findSchema(String path) throws IOException {
    return fetchJson(
        path,
        (status, body) -> {
          if (status == 200 && body.path("schema").isString()) {
            return body;
          }
          if (status == 404 && body.path("error_code").asInt(0) == SCHEMA_NOT_FOUND_CODE) {
            return null;
          }
          throw createStatusException(path, status);
        });
  }

  JsonNode fetchSchema(String path) throws IOException {
    JsonNode schema = findSchema(path);
    if (schema == null) {
      throw createStatusException(path, 404);
    }
    return schema;
  }

  /** Returns false after any lasting refusal. */
  boolean hasSchema(String path) throws IOException {
    return fetchJson(
            path,
            (status, body) -> {
              checkAvailability(path, status);
              return status == 200 && body.path("schema").isString() ? body : null;
            })
        != null;
  }

  /** Returns no elements if the registry does not offer {@code path} to this principal. */
  List<JsonNode> fetchList(String path) throws IOException {
    return fetchPermittedList(path).orElse(List.of());
  }

  /** Returns no list if access is denied, and no elements if the registry lacks {@code path}. */
  Optional<List<JsonNode>> fetchPermittedList(String path) throws IOException {
    JsonNode array =
        fetchJson(
            path,
            (status, body) -> {
              checkAvailability(path, status);
              if (status == 401 || status == 403) {
                return NullNode.getInstance();
              }
              return status == 200 && body.isArray() ? body : null;
            });
    return array == null
        ? Optional.of(List.of())
        : Optional.of(array).filter(JsonNode::isArray).map(list -> list.valueStream().toList());
  }

  private @Nullable JsonNode fetchJson(String path, ResponseParser parser) throws IOException {
    boolean isAbsent = false;
    IOException lastFailure = new IOException("schema_registry has no URL");
    int urlIndex = preferredUrlIndex;
    for (int attemptCount = 1; attemptCount <= urls.size(); attemptCount++) {
      try {
        HttpResponse<byte[]> response =
            connection.sendRequest(URI.create(urls.get(urlIndex) + path));
        JsonNode resource = parser.parseResponse(response.statusCode(), parseBody(response));
        if (resource != null) {
          return resource;
        }
        isAbsent = true;
      } catch (IOException e) {
        lastFailure = e;
      }
      urlIndex = (urlIndex + 1) % urls.size();
      preferredUrlIndex = urlIndex;
    }
    if (!isAbsent) {
      throw lastFailure;
    }
    return null;
  }

  private static void checkAvailability(String path, int status) throws IOException {
    if (status == 408 || status == 429 || (status >= 500 && status != 501)) {
      throw createStatusException(path, status);
    }
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) {
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      return JsonMapper.shared().missingNode();
    }
  }

  private static IOException createStatusException(String path, int status) {
    String advice =
        status == 401 || status == 403
            ? "; check the credentials and schema.registry.url in --external-kafka-config"
            : "";
    return new IOException("GET %s has status=%d and no schema%s".formatted(path, status, advice));
  }
}
