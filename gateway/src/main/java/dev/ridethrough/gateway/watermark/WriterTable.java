package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * The gateways that write to the ledger. A close waits until each admitting gateway has committed
 * its requests in flight, so that only a failed gateway's requests lose the race with it. A gateway
 * may report that <em>early</em>, for a time that is not closing yet.
 */
public final class WriterTable {
  /** A gateway that a close is waiting for must write an entry within this active time. */
  private static final long SILENCE_TIMEOUT_MILLIS = 750;

  /** The longest active time that a close waits for a gateway that keeps writing entries. */
  private static final long DRAIN_TIMEOUT_MILLIS = 5_000;

  /**
   * Of the writers without an entry for 10 minutes, the latest are kept from ledger version 7 on.
   */
  private static final int MAX_IDLE_WRITER_COUNT = 256;

  private static final class Writer {
    long sequence;
    boolean isAdmitting;
    LatePosition drainedPosition = LatePosition.ZERO;
    long entryActiveMillis;

    /** When the writer was last fully drained, or last made progress. */
    long progressActiveMillis;
  }

  private final LedgerTime time;
  private final Map<Long, Writer> writers = new TreeMap<>();
  private boolean hasNewSilentWriter;

  public WriterTable(LedgerTime time) {
    this.time = time;
  }

  public void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      Writer writer = new Writer();
      writers.put(reader.readLong(), writer);
      writer.sequence = reader.readVarLong();
      writer.isAdmitting = reader.readBoolean();
      writer.drainedPosition = LatePosition.readFrom(reader);
      writer.entryActiveMillis = reader.readVarLong();
      writer.progressActiveMillis = reader.readVarLong();
    }
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(writers.size());
    writers.forEach(
        (id, writer) -> {
          output.writeLong(id).writeVarLong(writer.sequence).writeBoolean(writer.isAdmitting);
          writer.drainedPosition.writeTo(output).writeVarLong(writer.entryActiveMillis);
          output.writeVarLong(writer.progressActiveMillis);
        });
  }

  public boolean isDuplicate(LedgerRecord.Entry entry) {
    Writer writer = writers.get(entry.writerId());
    return writer != null && entry.sequence() <= writer.sequence;
  }

  public boolean isAdmitting(long writerId) {
    Writer writer = writers.get(writerId);
    return writer != null && writer.isAdmitting;
  }

  /** Returns whether the writer was admitting. Its next entry may register it again. */
  public boolean stopAdmitting(long writerId) {
    Writer writer = writers.get(writerId);
    if (writer == null || !writer.isAdmitting) {
      return false;
    }
    writer.isAdmitting = false;
    return true;
  }

  /** Returns whether the latest entry timed out a writer that had stopped writing entries. */
  public boolean hasNewSilentWriter() {
    return hasNewSilentWriter;
  }

  /** Returns the time up to which the writer lets panes close. */
  public LatePosition getDrainedPosition(long writerId) {
    Writer writer = writers.get(writerId);
    return writer != null && writer.isAdmitting ? writer.drainedPosition : LatePosition.MAX;
  }

  /**
   * Records {@code entry}, which moved the closing time from {@code previousPosition} to {@code
   * position}, and returns the time up to which all admitting writers have drained. With allowed
   * lateness, all three are positions; see {@code LateInputTable}.
   */
  public LatePosition applyEntry(
      LedgerRecord.Entry entry, LatePosition previousPosition, LatePosition position) {
    long activeMillis = time.getActiveMillis();
    Writer author = writers.computeIfAbsent(entry.writerId(), _ -> new Writer());
    // A writer that starts admitting applies this entry first, so it admits nothing that is
    // closing.
    LatePosition drainedPosition = author.isAdmitting ? entry.drainedPosition() : position;
    if (entry.version() >= 7) {
      // An early drain holds only until the writer's next entry, unless the close has begun.
      author.drainedPosition = author.drainedPosition.selectEarlier(position);
    }
    if (author.drainedPosition.isBefore(drainedPosition)) {
      author.drainedPosition = drainedPosition;
      author.progressActiveMillis = activeMillis;
    }
    author.sequence = entry.sequence();
    author.isAdmitting = entry.isAdmitting();
    author.entryActiveMillis = activeMillis;
    removeIdleWriters(entry.version() >= 7 ? MAX_IDLE_WRITER_COUNT : 0);

    LatePosition minDrainedPosition = position;
    hasNewSilentWriter = false;
    for (Writer writer : writers.values()) {
      if (!writer.drainedPosition.isBefore(previousPosition)) {
        writer.progressActiveMillis = activeMillis;
      }
      if (writer.isAdmitting && hasTimedOut(writer, activeMillis)) {
        writer.isAdmitting = false;
        hasNewSilentWriter |= activeMillis - writer.entryActiveMillis >= SILENCE_TIMEOUT_MILLIS;
      }
      if (writer.isAdmitting) {
        minDrainedPosition = minDrainedPosition.selectEarlier(writer.drainedPosition);
      }
    }
    return minDrainedPosition;
  }

  /** A paused writer appends its last entry again, which only its sequence shows to be a copy. */
  private void removeIdleWriters(int maxIdleCount) {
    long idleMillis = time.getActiveMillis() - ResponseTable.RETENTION_MILLIS;
    int idleCount = 0;
    for (Writer writer : writers.values()) {
      if (writer.entryActiveMillis < idleMillis) {
        writer.isAdmitting = false;
        idleCount++;
      }
    }
    for (; idleCount > maxIdleCount; idleCount--) {
      writers
          .values()
          .remove(
              Collections.min(
                  writers.values(), Comparator.comparingLong(writer -> writer.entryActiveMillis)));
    }
  }

  private static boolean hasTimedOut(Writer writer, long activeMillis) {
    long waitMillis = activeMillis - writer.progressActiveMillis;
    long silenceMillis = Math.min(waitMillis, activeMillis - writer.entryActiveMillis);
    return waitMillis >= DRAIN_TIMEOUT_MILLIS || silenceMillis >= SILENCE_TIMEOUT_MILLIS;
  }
}
