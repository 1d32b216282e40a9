package dev.ridethrough.runtime.ingest;

import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.gateway.source.SourcePause;
import java.util.HashMap;
import java.util.Map;

/**
 * The definition that each schema ID has in one session, as a fingerprint. The ledger stores it
 * with the first rows that depend on it, so all gateways decode an ID alike, also after a restart.
 * Thread-safe.
 */
final class SourceSchemaBindings {
  private final Map<String, Long> uncommittedFingerprints = new HashMap<>();
  private Map<String, Long> committedFingerprints;

  SourceSchemaBindings(Map<String, Long> committedFingerprints) {
    this.committedFingerprints = committedFingerprints;
  }

  /** Throws {@link SchemaUnavailableException} if the job has used another definition. */
  synchronized void bindSchema(String schemaKey, long fingerprint) {
    Long boundFingerprint = committedFingerprints.get(schemaKey);
    if (boundFingerprint == null) {
      boundFingerprint = uncommittedFingerprints.putIfAbsent(schemaKey, fingerprint);
    }
    if (boundFingerprint != null && boundFingerprint != fingerprint) {
      throw new SchemaUnavailableException(
          new SourcePause(
                  ("the registry has changed the definition of the schema with %s, and all earlier"
                          + " offsets were decoded with the former one")
                      .formatted(schemaKey),
                  "restore the registry, or accept the new definition with `job reset-source`")
              .formatError());
    }
  }

  /** Returns false if another gateway has committed a definition that contradicts this session. */
  synchronized boolean updateCommittedFingerprints(Map<String, Long> fingerprints) {
    committedFingerprints = fingerprints;
    uncommittedFingerprints
        .entrySet()
        .removeIf(entry -> entry.getValue().equals(fingerprints.get(entry.getKey())));
    return uncommittedFingerprints.keySet().stream().noneMatch(fingerprints::containsKey);
  }

  synchronized Map<String, Long> copyUncommittedFingerprints() {
    return Map.copyOf(uncommittedFingerprints);
  }
}
