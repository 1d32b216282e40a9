package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The named producers of a job, in ledger versions 1, 2 and 5. */
final class LegacyProducerTable {
  private static final int MAX_PRODUCER_COUNT = 4096;
  private static final long RETENTION_MILLIS = 600_000;

  private final SourcePlan source;
  private final LedgerTime time;
  private final Map<String, LegacyProducer> producers = new LinkedHashMap<>();

  private @Nullable LegacyProducer holder;
  private long maxDeclaredWatermarkMillis;

  private long expiryActiveMillis;

  LegacyProducerTable(SourcePlan source, LedgerTime time) {
    this.source = source;
    this.time = time;
  }

  void readFrom(ByteReader reader, int formatVersion) {
    reader
        .readList(() -> LegacyProducer.readFrom(reader, formatVersion))
        .forEach(producer -> producers.put(producer.getId(), producer));
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(producers.values(), producer -> producer.writeTo(writer));
  }

  Collection<LegacyProducer> listProducers() {
    return producers.values();
  }

  @Nullable LegacyProducer registerProducer(String id, long closingMillis) {
    LegacyProducer producer = producers.get(id);
    if (producer != null) {
      return producer;
    }
    if (producers.size() >= MAX_PRODUCER_COUNT
        && !producers.values().removeIf(LegacyProducer::isTimedOut)) {
      return null;
    }
    producer = new LegacyProducer(id, closingMillis, time.getActiveMillis());
    producers.put(id, producer);
    return producer;
  }

  void deleteProducer(String id) {
    producers.remove(id);
  }

  void restartTimeouts() {
    for (LegacyProducer producer : producers.values()) {
      if (!producer.isTimedOut()) {
        producer.restartTimeout(time.getActiveMillis());
        producer.postponeRunStart(time.getActiveMillis() + source.producerTimeoutMillis());
      }
    }
  }

  void allowExpiry(long activeMillis) {
    expiryActiveMillis = activeMillis;
  }

  void checkTimeouts(int formatVersion, boolean mayDeferRunStart) {
    long removalMillis = time.getActiveMillis() - RETENTION_MILLIS;

    for (LegacyProducer producer : producers.values()) {
      producer.checkTimeout(source, time, formatVersion, expiryActiveMillis, mayDeferRunStart);
    }
    expiryActiveMillis = 0;
    producers
        .values()
        .removeIf(
            producer -> producer.isTimedOut() && producer.getRenewalActiveMillis() < removalMillis);
  }

  void updateHolder(long closingMillis) {
    holder = null;
    maxDeclaredWatermarkMillis = 0;
    for (LegacyProducer producer : producers.values()) {
      maxDeclaredWatermarkMillis =
          Math.max(maxDeclaredWatermarkMillis, producer.getDeclaredWatermarkMillis());
      if (!producer.isTimedOut()) {
        if (producer.getWatermarkMillis() >= closingMillis
            && (holder == null || producer.getWatermarkMillis() < holder.getWatermarkMillis())) {
          holder = producer;
        }
      }
    }
  }

  @Nullable LegacyProducer getMinWatermarkProducer() {
    return holder;
  }

  long getMaxDeclaredWatermarkMillis() {
    return maxDeclaredWatermarkMillis;
  }
}
