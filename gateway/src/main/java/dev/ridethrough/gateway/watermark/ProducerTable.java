package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The named producers of a job, and the hold that they have on its windows. */
public final class ProducerTable {
  /** The most producers that have not timed out. Gateways refuse further IDs. */
  public static final int MAX_PRODUCER_COUNT = 4096;

  private final Supplier<SourcePlan> source;
  private final LedgerTime time;
  private final Map<ProducerKey, ProducerState> producers = new LinkedHashMap<>();

  // The lowest hold of each kind; holder is that of the named producers.
  private @Nullable ProducerState holder;
  private @Nullable ProducerState refusedBatch;
  private @Nullable ProducerState refusedRequests;
  private @Nullable ProducerState overtakenRequest;

  /** Never decreases, so it includes the producers that have been removed. */
  private long maxDeclaredWatermarkMillis;

  private int activeCount;
  private boolean hasUndecidedRunStart;
  private boolean hasPendingTime;

  /** The active time up to which the current entry ends timeouts; 0 between entries. */
  private long expiryActiveMillis;

  ProducerTable(Supplier<SourcePlan> source, LedgerTime time) {
    this.source = source;
    this.time = time;
  }

  void readFrom(ByteReader reader, int ledgerVersion) {
    reader
        .readList(() -> ProducerState.readFrom(reader, ledgerVersion, source, time))
        .forEach(producer -> producers.put(producer.getKey(), producer));
    maxDeclaredWatermarkMillis = ledgerVersion >= 7 ? reader.readVarLong() : 0;
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(producers.values(), producer -> producer.writeTo(writer));
    writer.writeVarLong(maxDeclaredWatermarkMillis);
  }

  public Collection<ProducerState> listProducers() {
    return producers.values();
  }

  public @Nullable ProducerState findProducer(ProducerKey key) {
    return producers.get(key);
  }

  /**
   * Returns the producer, or null if the table is full. A new producer holds every window after
   * {@code closingMillis} until it has a watermark.
   */
  @Nullable ProducerState registerProducer(ProducerKey key, long closingMillis) {
    ProducerState producer = producers.get(key);
    if (producer != null) {
      return producer;
    }
    if (producers.size() >= MAX_PRODUCER_COUNT
        && !producers.values().removeIf(ProducerState::isTimedOut)) {
      return null;
    }
    producer = new ProducerState(source, time, key, closingMillis);
    producers.put(key, producer);
    return producer;
  }

  void deleteProducer(ProducerKey key) {
    producers.keySet().removeIf(key::includesKey);
  }

  /** Must follow each commit, because the same entry may delete its producer. */
  void addDeclaredWatermark(long watermarkMillis) {
    maxDeclaredWatermarkMillis = Math.max(maxDeclaredWatermarkMillis, watermarkMillis);
  }

  /** Gives every producer that has not timed out a whole timeout again. */
  void restartTimeouts() {
    for (ProducerState producer : producers.values()) {
      if (!producer.isTimedOut()) {
        producer.restartTimeout(time.getActiveMillis());
        producer.postponeRunStart(
            time.getActiveMillis() + ProducerState.getTimeoutMillis(source.get()));
      }
    }
  }

  /** Takes effect in {@link #checkTimeouts}, after the renewals and commits of the same entry. */
  void allowExpiry(long activeMillis) {
    expiryActiveMillis = activeMillis;
  }

  void checkTimeouts(boolean mayDeferRunStart) {
    long removalMillis = time.getActiveMillis() - ResponseTable.RETENTION_MILLIS;

    for (ProducerState producer : producers.values()) {
      producer.checkTimeout(expiryActiveMillis, mayDeferRunStart);
    }
    expiryActiveMillis = 0;
    producers
        .values()
        .removeIf(
            producer ->
                producer.isTimedOut()
                    && (producer.getRenewalActiveMillis() < removalMillis
                        || producer.getKey().isRefusedBatch()
                        || producer.getKey().isOvertakenRequest()));
  }

  /** Recomputes the values that the getters return. */
  void updateHolder(long closingMillis) {
    holder = null;
    refusedBatch = null;
    refusedRequests = null;
    overtakenRequest = null;
    activeCount = 0;
    hasUndecidedRunStart = false;
    hasPendingTime = false;
    for (ProducerState producer : producers.values()) {
      addDeclaredWatermark(producer.getDeclaredWatermarkMillis());
      if (!producer.isTimedOut()) {
        activeCount++;
        hasUndecidedRunStart |= producer.getRun().isStartUndecided();
        hasPendingTime |= producer.getRun().getTracker().hasPendingTime();
        if (producer.getWatermarkMillis() >= closingMillis) {
          addHold(producer);
        }
      }
    }
  }

  private void addHold(ProducerState producer) {
    if (producer.getKey().equals(ProducerKey.REFUSED_REQUESTS)) {
      refusedRequests = producer;
    } else if (producer.getKey().isOvertakenRequest()) {
      overtakenRequest = selectLowerHold(overtakenRequest, producer);
    } else if (producer.getKey().isRefusedBatch()) {
      refusedBatch = selectLowerHold(refusedBatch, producer);
    } else {
      holder = selectLowerHold(holder, producer);
    }
  }

  private static ProducerState selectLowerHold(
      @Nullable ProducerState first, ProducerState second) {
    return first == null || second.getWatermarkMillis() < first.getWatermarkMillis()
        ? second
        : first;
  }

  /** Returns the named producer with the lowest watermark among those that may hold windows. */
  @Nullable ProducerState getMinWatermarkProducer() {
    return holder;
  }

  /** Returns the lowest hold for the retry of a refused anonymous batch. */
  public @Nullable ProducerState findOldestRefusedBatch() {
    return refusedBatch;
  }

  /** Returns the hold of {@link ProducerKey#REFUSED_REQUESTS}, unless it has ended. */
  @Nullable ProducerState findRefusedRequests() {
    return refusedRequests;
  }

  @Nullable ProducerState findOldestOvertakenRequest() {
    return overtakenRequest;
  }

  long getMaxDeclaredWatermarkMillis() {
    return maxDeclaredWatermarkMillis;
  }

  boolean hasUndecidedRunStart() {
    return hasUndecidedRunStart;
  }

  boolean hasPendingTime() {
    return hasPendingTime;
  }

  /** Returns the number of producers that have not timed out. */
  public int getActiveCount() {
    return activeCount;
  }
}
