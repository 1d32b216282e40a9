package dev.ridethrough.cli.load;

import dev.ridethrough.cli.load.RecordHashes.HashedRecord;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.gateway.deduplication.RegisteredLoads;
import dev.ridethrough.gateway.entry.LoadSummary;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;

/**
 * Registers a load in its job's ledger before its first batch, unless it may share a record with
 * another load. A registration fails if another has intervened, so concurrent loads see each other.
 * See journal/overlapping-loads.md.
 */
record LoadRegistrar(
    RidethroughClient client,
    String job,
    String producerId,
    PreparedInput input,
    ProgressDirectory directory) {

  /**
   * A load that is already registered is not checked again, since later ones were checked against
   * it. One that {@code hasBegun} without a summary is itself among the unknown loads.
   */
  void registerLoad(boolean checksOverlap, boolean hasBegun) throws IOException {
    if (input.getEventTimes().getCount() == 0) {
      return;
    }
    var eventTimes =
        new TimeRange(input.getEventTimes().getMin(), input.getEventTimes().getMax() + 1);
    LoadSummary summary = input.getHashes().createSummary(producerId, eventTimes);
    ByteWriter body = new ByteWriter();
    summary.writeTo(body);
    Set<LoadSummary> checkedLoads = new HashSet<>();
    RegisteredLoads loads = fetchLoads(client, job);
    while (!isRegistered(summary, loads) && loads.finalMillis() < eventTimes.endMillis()) {
      for (LoadSummary other : loads.summaries()) {
        boolean isSameLoad =
            other.producerId().isEmpty() ? hasBegun : other.producerId().equals(producerId);
        if (checksOverlap
            && !isSameLoad
            && summary.mayShareRecord(other)
            && checkedLoads.add(other)) {
          checkOverlap(other, loads.finalMillis());
        }
      }
      client.registerLoad(job, loads.registrationCount(), body.toByteArray());
      loads = fetchLoads(client, job);
    }
  }

  /** Lets later loads with this progress directory be compared with every accepted record. */
  void storeHashes(TimeRange acceptedRange) throws IOException {
    Set<String> expiredIds = directory.listHashFileIds();
    RegisteredLoads loads = fetchLoads(client, job);
    loads.listProducerIds().forEach(expiredIds::remove);
    for (String id : expiredIds) {
      directory.deleteHashFile(id);
    }
    if (loads.listProducerIds().contains(producerId)) {
      directory
          .getHashFile(producerId)
          .writeHashes(input.getHashes(), acceptedRange, loads.finalMillis());
    }
  }

  /** An update between two runs can make further records valid, which need another summary. */
  private boolean isRegistered(LoadSummary summary, RegisteredLoads loads) {
    return loads.summaries().stream()
        .anyMatch(other -> other.producerId().equals(producerId) && other.coversSummary(summary));
  }

  private void checkOverlap(LoadSummary other, long finalMillis) throws IOException {
    HashFile file = directory.getHashFile(other.producerId());
    boolean hasFile = file.isCompleteFrom(finalMillis);
    Optional<HashedRecord> record =
        hasFile
            ? file.findSharedRecord(input.getHashes(), finalMillis)
            : findCoveredRecord(other, finalMillis);
    if (record.isEmpty()) {
      return;
    }
    String problem =
        hasFile || !other.recordHashes().isEmpty()
            ? "has the same record, so it would be counted twice; load only the new records"
            : "may have the same record, so it could be counted twice; "
                + (other.producerId().isEmpty()
                    ? "load only records from "
                        + Instant.ofEpochMilli(other.eventTimes().endMillis())
                        + " on"
                    : "finish or repeat that load with this --state-dir");
    throw new ConfigurationException(
        "%s: another load into job=%s %s, or set --allow-overlap"
            .formatted(input.describeOrigin(record.get()), job, problem));
  }

  private Optional<HashedRecord> findCoveredRecord(LoadSummary other, long finalMillis)
      throws IOException {
    for (Iterator<HashedRecord> records = input.getHashes().iterateSorted(); records.hasNext(); ) {
      HashedRecord record = records.next();
      if (record.timeMillis() >= finalMillis
          && other.mayContainRecord(record.timeMillis(), record.keyHash(), record.hash())) {
        return Optional.of(record);
      }
    }
    return Optional.empty();
  }

  static RegisteredLoads fetchLoads(RidethroughClient client, String job) {
    return RegisteredLoads.decodeLoads(
        Base64.getDecoder().decode(client.getRegisteredLoads(job).path("loads").asString()));
  }
}
