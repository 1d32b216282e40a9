package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The gateways that write to the ledger. A close waits until each admitting gateway has committed
 * its requests in flight, so that only a failed gateway's requests lose the race with it.
 */
final class WriterTable {
  /** A gateway that a close is waiting for must write an entry within this active time. */
  private static final long SILENCE_TIMEOUT_MILLIS = 750;

  /** The longest active time that a close waits for a gateway that keeps writing entries. */
  private static final long DRAIN_TIMEOUT_MILLIS = 5_000;

  private static final class Writer {
    long sequence;
    boolean isAdmitting;
    long drainedMillis;
    long entryActiveMillis;

    /** When the writer was last fully drained, or last made progress. */
    long progressActiveMillis;
  }

  private final LedgerTime time;
  private final Map<Long, Writer> writers = new TreeMap<>();
  private boolean hasNewSilentWriter;

  WriterTable(LedgerTime time) {
    this.time = time;
  }

  void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      Writer writer = new Writer();
      writers.put(reader.readLong(), writer);
      writer.sequence = reader.readVarLong();
      writer.isAdmitting = reader.readBoolean();
      writer.drainedMillis = reader.readVarLong();
      writer.entryActiveMillis = reader.readVarLong();
      writer.progressActiveMillis = reader.readVarLong();
    }
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(writers.size());
    writers.forEach(
        (id, writer) -> {
          output.writeLong(id).writeVarLong(writer.sequence).writeBoolean(writer.isAdmitting);
          output.writeVarLong(writer.drainedMillis).writeVarLong(writer.entryActiveMillis);
          output.writeVarLong(writer.progressActiveMillis);
        });
  }

  boolean isDuplicate(LedgerRecord.Entry entry) {
    Writer writer = writers.get(entry.writerId());
    return writer != null && entry.sequence() <= writer.sequence;
  }

  boolean isAdmitting(long writerId) {
    Writer writer = writers.get(writerId);
    return writer != null && writer.isAdmitting;
  }

  /** Returns whether the writer was admitting. Its next entry may register it again. */
  boolean stopAdmitting(long writerId) {
    Writer writer = writers.get(writerId);
    if (writer == null || !writer.isAdmitting) {
      return false;
    }
    writer.isAdmitting = false;
    return true;
  }

  /** Returns whether the latest entry timed out a writer that had stopped writing entries. */
  boolean hasNewSilentWriter() {
    return hasNewSilentWriter;
  }

  /** Returns the time up to which the writer lets panes close. */
  long getDrainedMillis(long writerId) {
    Writer writer = writers.get(writerId);
    return writer != null && writer.isAdmitting ? writer.drainedMillis : Long.MAX_VALUE;
  }

  /**
   * Records {@code entry}, which moved the closing time from {@code previousClosingMillis} to
   * {@code closingMillis}, and returns the time up to which all admitting writers have drained.
   * With allowed lateness, all three are positions; see {@link LateInputTable}.
   */
  long applyEntry(LedgerRecord.Entry entry, long previousClosingMillis, long closingMillis) {
    long activeMillis = time.getActiveMillis();
    Writer author = writers.computeIfAbsent(entry.writerId(), _ -> new Writer());
    // A writer that starts admitting applies this entry first, so it admits nothing that is
    // closing.
    long drainedMillis = author.isAdmitting ? entry.drainedMillis() : closingMillis;
    if (drainedMillis > author.drainedMillis) {
      author.drainedMillis = drainedMillis;
      author.progressActiveMillis = activeMillis;
    }
    author.sequence = entry.sequence();
    author.isAdmitting = entry.isAdmitting();
    author.entryActiveMillis = activeMillis;
    writers
        .values()
        .removeIf(writer -> activeMillis - writer.entryActiveMillis > BatchTable.RETENTION_MILLIS);

    long minDrainedMillis = closingMillis;
    hasNewSilentWriter = false;
    for (Writer writer : writers.values()) {
      if (writer.drainedMillis >= previousClosingMillis) {
        writer.progressActiveMillis = activeMillis;
      }
      if (writer.isAdmitting && hasTimedOut(writer, activeMillis)) {
        writer.isAdmitting = false;
        hasNewSilentWriter |= activeMillis - writer.entryActiveMillis >= SILENCE_TIMEOUT_MILLIS;
      }
      if (writer.isAdmitting) {
        minDrainedMillis = Math.min(minDrainedMillis, writer.drainedMillis);
      }
    }
    return minDrainedMillis;
  }

  private static boolean hasTimedOut(Writer writer, long activeMillis) {
    long waitMillis = activeMillis - writer.progressActiveMillis;
    long silenceMillis = Math.min(waitMillis, activeMillis - writer.entryActiveMillis);
    return waitMillis >= DRAIN_TIMEOUT_MILLIS || silenceMillis >= SILENCE_TIMEOUT_MILLIS;
  }
}
