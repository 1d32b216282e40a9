package dev.ridethrough.runtime.registry;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.UnknownSchemaAction;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.formats.WriterSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Caches the schemas of one source from Confluent's Schema Registry. A registry that lags responds
 * as one that never had the ID, so no timeout turns an unknown ID into an invalid one. Thread-safe.
 */
public final class SchemaRegistry implements SchemaResolver {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_CACHED_COUNT = 1_000;

  private final KafkaEndpoint endpoint;
  private final String subject;
  private final RegistryApi api;
  private final SchemaFetcher fetcher;
  private final ObjLongConsumer<String> schemaBinder;
  private final LongSupplier nanoClock;
  private final Map<SchemaId, CachedSchema> schemas = new ConcurrentHashMap<>();
  private final CachedSchema.WaitBudget waitBudget = new CachedSchema.WaitBudget();

  /** When to request each unknown ID again. */
  private final Map<SchemaId, Long> retryNanosByUnknownId = new HashMap<>();

  private String failure = "";
  private long retryNanos;

  /**
   * {@code schemaBinder} gets the name and the fingerprint of each schema before its use, and
   * refuses it by throwing {@link SchemaUnavailableException}.
   */
  public SchemaRegistry(
      SourcePlan source,
      List<String> urls,
      RegistryConnection connection,
      ObjLongConsumer<String> schemaBinder,
      LongSupplier nanoClock) {
    this.schemaBinder = schemaBinder;
    this.nanoClock = nanoClock;
    endpoint = Objects.requireNonNull(source.kafka());
    subject = Objects.requireNonNullElse(endpoint.subject(), endpoint.topic() + "-value");
    api = new RegistryApi(urls, connection);
    fetcher = new SchemaFetcher(api, subject, new SchemaRuleCheck(source.columns()));
    retryNanos = nanoClock.getAsLong();
  }

  @Override
  public @Nullable WriterSchema findSchema(SchemaId id) {
    CachedSchema cached = schemas.get(id);
    if (cached != null) {
      if (!cached.isReplaced(waitBudget)) {
        if (cached.findComparisonFailure() instanceof String cause) {
          throw new SchemaUnavailableException(
              "cannot compare the schema with %s to that of schema_registry=%s, which may have changed: %s"
                  .formatted(id, api.getPreferredUrl(), cause));
        }
        return cached.getSchema();
      }
      schemas.remove(id, cached);
    }
    WriterSchema schema = loadSchema(id);
    if (schema == null && endpoint.unknownSchema() == UnknownSchemaAction.PAUSE) {
      throw new SchemaUnavailableException(
          ("schema_registry=%s has no schema with %s for subject=%s; register it, correct"
                  + " source.kafka.subject, or reject such messages by updating"
                  + " source.kafka.unknown_schema to reject")
              .formatted(api.getPreferredUrl(), id, subject));
    }
    return schema;
  }

  private synchronized @Nullable WriterSchema loadSchema(SchemaId id) {
    long nowNanos = nanoClock.getAsLong();
    CachedSchema cached = schemas.get(id);
    if (cached != null) {
      return cached.getSchema();
    }
    if (nowNanos - retryNanosByUnknownId.getOrDefault(id, nowNanos) < 0) {
      return null;
    }
    if (nowNanos - retryNanos < 0) {
      throw new SchemaUnavailableException(failure);
    }
    try {
      SchemaDefinition definition = fetcher.fetchDefinition(id, null);
      if (definition != null) {
        return cacheSchema(id, definition);
      }
      if (retryNanosByUnknownId.size() == MAX_CACHED_COUNT) {
        retryNanosByUnknownId.clear();
      }
      retryNanosByUnknownId.put(id, nanoClock.getAsLong() + RETRY_DELAY.toNanos());
      return null;
    } catch (IOException | IllegalArgumentException e) {
      failure =
          "cannot get the schema with %s from schema_registry=%s: %s"
              .formatted(id, api.getPreferredUrl(), e.getMessage());
      retryNanos = nanoClock.getAsLong() + RETRY_DELAY.toNanos();
      throw new SchemaUnavailableException(failure);
    }
  }

  private WriterSchema cacheSchema(SchemaId id, SchemaDefinition definition) {
    WriterSchema schema = definition.parseSchema();
    definition.bindFingerprints(
        endpoint.subject() == null ? id.toString() : id + " for subject=" + subject, schemaBinder);
    long cachedCharacterCount =
        schemas.values().stream().mapToLong(each -> each.getDefinition().countCharacters()).sum();
    if (cachedCharacterCount + definition.countCharacters() > SchemaFetcher.MAX_CHARACTER_COUNT
        || schemas.size() == MAX_CACHED_COUNT) {
      schemas.clear();
    }
    schemas.put(
        id,
        new CachedSchema(
            schema,
            definition,
            () -> fetcher.fetchDefinition(id, definition.contextPrefix()),
            nanoClock));
    return schema;
  }
}
