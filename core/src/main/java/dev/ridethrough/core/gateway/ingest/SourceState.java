package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A job's Kafka source in the ledger. A checkpoint's pending batch is either committed, which
 * increments the version, or cancelled by the next checkpoint. Only the first of the two applies,
 * so two different reads of one offset range are never both counted.
 */
final class SourceState {
  private SourceCheckpoint checkpoint = SourceCheckpoint.INITIAL;

  /** Grows only when a topic changes during a takeover. A paused gateway may commit at any time. */
  private final Set<Long> cancelledBatchIds = new TreeSet<>();

  void readFrom(ByteReader reader, int formatVersion) {
    checkpoint = SourceCheckpoint.readFrom(reader, formatVersion);
    if (formatVersion > 1) {
      cancelledBatchIds.addAll(reader.readList(reader::readLong));
    }
  }

  void writeTo(ByteWriter writer) {
    checkpoint.writeTo(writer);
    writer.writeList(cancelledBatchIds, writer::writeLong);
  }

  SourceCheckpoint getCheckpoint() {
    return checkpoint;
  }

  void updateCheckpoint(SourceCheckpoint next) {
    if (next.version() == checkpoint.version() + 1) {
      if (checkpoint.pendingBatchId() != null) {
        cancelledBatchIds.add(checkpoint.pendingBatchId());
      }
      checkpoint = next;
    }
  }

  /** Applies the commit of any batch. Returns false if the ledger must ignore that commit. */
  boolean acceptCommit(@Nullable Long batchId) {
    if (batchId == null) {
      return true;
    }
    if (batchId.equals(checkpoint.pendingBatchId())) {
      checkpoint = checkpoint.completeBatch();
    }
    return !cancelledBatchIds.contains(batchId);
  }

  /** {@code isHolding} is whether the source limits the job's watermark. */
  SourceStatus createStatus(boolean isHolding, long clockMillis) {
    SourceSnapshot snapshot = checkpoint.snapshot();
    if (snapshot == null) {
      return new SourceStatus(null, null, null, null, null, checkpoint.lastGap());
    }
    SourceSnapshot.Hold hold = isHolding ? snapshot.hold() : null;
    long eventTimeMillis = snapshot.eventTimeMillis();
    return new SourceStatus(
        hold == null ? null : hold.partitionIndex(),
        hold == null ? null : hold.reason(),
        hold == null ? null : Instant.ofEpochMilli(hold.sinceMillis()),
        snapshot.unreadOffsetCount(),
        eventTimeMillis == 0 ? null : Math.max(0, clockMillis - eventTimeMillis) / 1e3,
        checkpoint.lastGap());
  }
}
