package dev.ridethrough.runtime.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.formats.WriterSchema.Document;
import dev.ridethrough.runtime.kafka.CachedSchema.Definition;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fetches and caches schemas through the REST API of Confluent's Schema Registry. Thread-safe. */
final class SchemaRegistry implements SchemaResolver {
  /** A replica of the registry may lack a new schema for this long. */
  static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A registry assigns ascending IDs. One that is at most this far above its last ID may be on its
   * way to a lagging replica.
   */
  private static final int MAX_LAG_ID_COUNT = 64;

  /** Applies to such an ID instead of {@link #REPLICATION_TIMEOUT}. */
  private static final Duration NEW_ID_TIMEOUT = Duration.ofMinutes(10);

  /** While unknown IDs are rejected, one this far above every cached ID is not probed. */
  private static final int MAX_PROBED_ID_DISTANCE = 10_000;

  /** This many IDs above an absent one show whether the registry has passed it. */
  private static final int ADJACENT_ID_COUNT = 8;

  /** Larger IDs come from arbitrary bytes, and are not worth the requests for adjacent IDs. */
  private static final int MAX_NEW_ID = 1 << 24;

  /**
   * After one ID has proved unknown, others that are not new are rejected at once for this long.
   */
  private static final Duration UNKNOWN_ID_PERIOD = Duration.ofMinutes(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int SCHEMA_NOT_FOUND_CODE = 40403;
  private static final int MAX_DOCUMENT_COUNT = 200;
  private static final int MAX_CACHED_COUNT = 1_000;

  /** Limits the text of all cached schemas, and that of one schema with its references. */
  private static final int MAX_CACHED_CHARACTERS = 4 << 20;

  private final List<String> urls;
  private final RegistryConnection connection;
  private final LongSupplier nanoClock;
  private final Map<Integer, CachedSchema> schemas = new ConcurrentHashMap<>();
  private final CachedSchema.WaitBudget waitBudget = new CachedSchema.WaitBudget();

  /**
   * When the registry first and last answered that it has no schema with an ID. {@code isNew} is as
   * of {@code probeNanos}.
   */
  private record Absence(
      long firstNanos, long lastNanos, long probeNanos, boolean isNew, boolean isFinal) {}

  /** The registry has refused this principal one schema or all. */
  private static final class ForbiddenException extends IOException {
    ForbiddenException(String message) {
      super(message);
    }
  }

  private final Map<Integer, Absence> absences = new HashMap<>();
  private long rejectionEndNanos;
  private volatile int preferredUrlIndex;
  private String failure = "";
  private long retryNanos;

  /** The last ID that a probe has found, or 0. A failed probe does not change it. */
  private int lastFoundId;

  SchemaRegistry(List<String> urls, RegistryConnection connection, LongSupplier nanoClock) {
    this.urls = urls;
    this.connection = connection;
    this.nanoClock = nanoClock;
    retryNanos = nanoClock.getAsLong();
    rejectionEndNanos = retryNanos;
  }

  @Override
  public @Nullable WriterSchema findSchema(int schemaId) {
    CachedSchema cached = schemas.get(schemaId);
    if (cached != null) {
      if (!cached.isReplaced(nanoClock.getAsLong(), waitBudget)) {
        return cached.getSchema();
      }
      schemas.remove(schemaId, cached);
    }
    return loadSchema(schemaId);
  }

  private synchronized @Nullable WriterSchema loadSchema(int schemaId) {
    long nowNanos = nanoClock.getAsLong();
    CachedSchema cached = schemas.get(schemaId);
    if (cached != null) {
      return cached.getSchema();
    }
    Absence absence = absences.get(schemaId);
    if (absence != null && nowNanos - absence.lastNanos < RETRY_DELAY.toNanos()) {
      return handleAbsence(schemaId, absence);
    }
    if (nowNanos - retryNanos < 0) {
      throw new SchemaUnavailableException(failure);
    }
    try {
      JsonNode response = fetchJson("/schemas/ids/" + schemaId);
      if (response == null) {
        absence = extendAbsence(schemaId, absence, nowNanos);
        // The registry may have caught up before it answered for the adjacent IDs.
        response = absence.isFinal ? fetchJson("/schemas/ids/" + schemaId) : null;
        if (response == null) {
          if (absences.size() == MAX_CACHED_COUNT) {
            absences.clear();
          }
          absences.put(schemaId, absence);
          return handleAbsence(schemaId, absence);
        }
      }
      absences.remove(schemaId);
      return parseAndCache(schemaId, response);
    } catch (IOException | IllegalArgumentException e) {
      failure =
          "cannot get the schema with id=%d from schema_registry=%s: %s"
              .formatted(schemaId, urls.get(preferredUrlIndex), e.getMessage());
      retryNanos = nanoClock.getAsLong() + RETRY_DELAY.toNanos();
      // A registry that returns from an outage may have to catch up first.
      absences.values().removeIf(each -> !each.isFinal);
      rejectionEndNanos = nowNanos;
      throw new SchemaUnavailableException(failure);
    }
  }

  /**
   * Adds an answer that {@code schemaId} does not exist. A long time without one restarts the
   * timeout.
   */
  private Absence extendAbsence(int schemaId, @Nullable Absence previous, long nowNanos) {
    boolean isContinued =
        previous != null
            && (previous.isFinal
                || nowNanos - previous.lastNanos <= getTimeout(previous.isNew).toNanos());
    // A probe for an ID that is not new takes many requests.
    boolean isProbeCurrent =
        previous != null
            && isContinued
            && !previous.isNew
            && nowNanos - previous.probeNanos
                < (previous.isFinal ? UNKNOWN_ID_PERIOD : REPLICATION_TIMEOUT).toNanos();
    boolean wasNew = previous != null && previous.isNew;
    boolean isNew =
        !isProbeCurrent
            && (wasNew || nowNanos - rejectionEndNanos >= 0 || isNearCachedIds(schemaId))
            && followsLastId(schemaId, wasNew);
    long firstNanos =
        previous != null && isContinued && (previous.isFinal || isNew == wasNew)
            ? previous.firstNanos
            : nowNanos;
    boolean hasExpired = nowNanos - firstNanos >= getTimeout(isNew).toNanos();
    if (hasExpired) {
      rejectionEndNanos = nowNanos + UNKNOWN_ID_PERIOD.toNanos();
    }
    return new Absence(
        firstNanos,
        nanoClock.getAsLong(),
        previous != null && isProbeCurrent ? previous.probeNanos : nowNanos,
        isNew,
        hasExpired || (!isNew && nowNanos - rejectionEndNanos < 0));
  }

  private static Duration getTimeout(boolean isNew) {
    return isNew ? NEW_ID_TIMEOUT : REPLICATION_TIMEOUT;
  }

  private boolean isNearCachedIds(int schemaId) {
    long maxCachedId = schemas.keySet().stream().mapToInt(id -> id).max().orElse(0);
    return schemaId <= maxCachedId + MAX_PROBED_ID_DISTANCE;
  }

  private boolean followsLastId(int schemaId, boolean wasNew) {
    if (schemaId <= 0 || schemaId > MAX_NEW_ID) {
      return false;
    }
    IntStream higherIds =
        IntStream.concat(
            schemas.keySet().stream().mapToInt(id -> id).filter(id -> id > schemaId).limit(1),
            IntStream.rangeClosed(schemaId + 1, schemaId + ADJACENT_ID_COUNT));
    IntStream lowerIds =
        IntStream.rangeClosed(1, MAX_LAG_ID_COUNT).map(distance -> schemaId - distance);
    boolean hasLowerId =
        wasNew && lastFoundId < schemaId && schemaId - lastFoundId <= MAX_LAG_ID_COUNT;
    // A silent URL would cost each of the probe's requests a timeout.
    Set<String> failedUrls = new HashSet<>();
    return !hasAnySchema(higherIds, false, failedUrls)
        && (hasLowerId || schemaId <= MAX_LAG_ID_COUNT || hasAnySchema(lowerIds, true, failedUrls));
  }

  private boolean hasAnySchema(
      IntStream schemaIds, boolean resultWithoutAnswer, Set<String> failedUrls) {
    for (int schemaId : schemaIds.toArray()) {
      try {
        if (fetchJson("/schemas/ids/" + schemaId, failedUrls) != null) {
          lastFoundId = schemaId;
          return true;
        }
      } catch (ForbiddenException _) {
        lastFoundId = schemaId;
        return true;
      } catch (IOException _) {
        return resultWithoutAnswer;
      }
    }
    return false;
  }

  /** A message that merely starts with a zero byte must not stop the source for good. */
  private @Nullable WriterSchema handleAbsence(int schemaId, Absence absence) {
    if (absence.isFinal) {
      return null;
    }
    throw new SchemaUnavailableException(
        "schema_registry=%s has no schema with id=%d; its messages are rejected after %d s"
            .formatted(
                urls.get(preferredUrlIndex), schemaId, getTimeout(absence.isNew).toSeconds()));
  }

  private Definition fetchDefinition(int schemaId, JsonNode response) throws IOException {
    String type = response.path("schemaType").asString("AVRO");
    List<Document> documents = new ArrayList<>();
    if (!type.equals("JSON")) {
      String query = type.equals("PROTOBUF") ? "?format=serialized" : "";
      JsonNode root =
          query.isEmpty() ? response : fetchExisting("/schemas/ids/" + schemaId + query);
      addDocuments("schema-" + schemaId, root, query, new HashSet<>(), documents);
    }
    return new Definition(type, documents);
  }

  private WriterSchema parseAndCache(int schemaId, JsonNode response) throws IOException {
    Definition definition = fetchDefinition(schemaId, response);
    WriterSchema schema =
        switch (definition.type()) {
          case "AVRO" -> WriterSchema.parseAvro(definition.documents());
          case "PROTOBUF" -> WriterSchema.parseProtobuf(definition.documents());
          case "JSON" -> new WriterSchema.Json();
          default -> throw new IOException("its type is not AVRO, PROTOBUF or JSON");
        };
    long cachedCharacterCount =
        schemas.values().stream()
            .mapToLong(each -> countCharacters(each.getDefinition().documents()))
            .sum();
    if (cachedCharacterCount + countCharacters(definition.documents()) > MAX_CACHED_CHARACTERS
        || schemas.size() == MAX_CACHED_COUNT) {
      schemas.clear();
    }
    schemas.put(
        schemaId,
        new CachedSchema(
            schema,
            definition,
            () -> fetchDefinition(schemaId, fetchExisting("/schemas/ids/" + schemaId)),
            nanoClock.getAsLong()));
    return schema;
  }

  /** Adds the references of {@code schema}, depth first, and then the schema itself. */
  private void addDocuments(
      String name, JsonNode schema, String query, Set<String> names, List<Document> documents)
      throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String referenceName = reference.path("name").asString("");
      if (names.add(referenceName) && names.size() <= MAX_DOCUMENT_COUNT) {
        String subject = URLEncoder.encode(reference.path("subject").asString(""), UTF_8);
        // A message stays readable after a soft deletion of what its schema refers to.
        String path =
            "/subjects/%s/versions/%d%sdeleted=true"
                .formatted(
                    subject.replace("+", "%20"),
                    reference.path("version").asInt(-1),
                    query.isEmpty() ? "?" : query + "&");
        addDocuments(referenceName, fetchExisting(path), query, names, documents);
      }
    }
    documents.add(new Document(name, schema.path("schema").asString("")));
    if (names.size() > MAX_DOCUMENT_COUNT || countCharacters(documents) > MAX_CACHED_CHARACTERS) {
      throw new IOException(
          "it has more than %d references or %d characters"
              .formatted(MAX_DOCUMENT_COUNT, MAX_CACHED_CHARACTERS));
    }
  }

  private static long countCharacters(List<Document> documents) {
    return documents.stream().mapToLong(document -> document.text().length()).sum();
  }

  private JsonNode fetchExisting(String path) throws IOException {
    JsonNode response = fetchJson(path);
    if (response == null) {
      throw new IOException("GET %s has status=404".formatted(path));
    }
    return response;
  }

  private @Nullable JsonNode fetchJson(String path) throws IOException {
    return fetchJson(path, new HashSet<>());
  }

  /**
   * Tries each URL outside {@code failedUrls}, which it extends. Returns null if all that answer
   * have no such schema.
   */
  private @Nullable JsonNode fetchJson(String path, Set<String> failedUrls) throws IOException {
    boolean isAbsent = false;
    IOException lastFailure = new IOException("every URL has failed");
    int urlIndex = preferredUrlIndex;
    for (int attemptCount = 1; attemptCount <= urls.size(); attemptCount++) {
      String url = urls.get(urlIndex);
      try {
        if (!failedUrls.contains(url)) {
          JsonNode response = parseResponse(path, connection.sendRequest(URI.create(url + path)));
          if (response != null) {
            return response;
          }
          isAbsent = true;
        }
      } catch (IOException e) {
        failedUrls.add(url);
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

  /** An error quotes nothing of the body, since a job file may name any server. */
  private static @Nullable JsonNode parseResponse(String path, HttpResponse<byte[]> response)
      throws IOException {
    int status = response.statusCode();
    JsonNode body;
    try {
      body = JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      body = JsonMapper.shared().missingNode();
    }
    if (status == 200 && body.path("schema").isString()) {
      return body;
    }
    if (status == 404 && body.path("error_code").asInt(0) == SCHEMA_NOT_FOUND_CODE) {
      return null;
    }
    String advice =
        status == 401 || status == 403
            ? "; check the credentials and schema.registry.url in --external-kafka-config"
            : "";
    String message = "GET %s has status=%d and no schema%s".formatted(path, status, advice);
    throw status == 403 ? new ForbiddenException(message) : new IOException(message);
  }
}
