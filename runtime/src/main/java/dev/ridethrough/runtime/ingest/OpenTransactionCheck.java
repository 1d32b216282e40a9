package dev.ridethrough.runtime.ingest;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds the committed messages that an open transaction hides from the reader of one partition. A
 * probe fetches the uncommitted batches after the last stable offset, and reads only their headers
 * and the transaction markers. See {@code journal/kafka-tables.md}.
 */
final class OpenTransactionCheck {
  /** A transaction that ends sooner is not probed. */
  static final Duration PROBE_DELAY = Duration.ofSeconds(1);

  /**
   * The subtasks of a parallel sink overlap at each checkpoint, so the last messages of one's
   * transaction wait for the next checkpoint. They count as hidden only after this long.
   */
  static final Duration OVERLAP_TIMEOUT = Duration.ofMinutes(3);

  /** The producers with messages before {@link #stableOffset}, and no marker since. */
  private final LongSet earlierProducerIds = new LongOpenHashSet();

  /** Those of {@link #earlierProducerIds} whose marker no probe has found yet. */
  private final LongSet overlappingProducerIds = new LongOpenHashSet();

  /** The first probed message of each transaction whose marker no probe has found yet. */
  private final Long2LongMap firstOffsetsByProducerId = new Long2LongOpenHashMap();

  private long stableOffset = -1;
  private long probeOffset;
  private long endOffset;
  private boolean isHeld;
  private long heldNanos;
  private boolean mayProbe;
  private boolean hasVerdict;
  private @Nullable Long hiddenOffset;
  private @Nullable Long overlappingOffset;

  /** Takes a fetch of committed messages, after which the reader is at {@code nextOffset}. */
  void addRead(PartitionData data, long nextOffset, long nowNanos) {
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (batch.nextOffset() > nextOffset) {
        break;
      } else if (batch.isControlBatch()) {
        earlierProducerIds.remove(batch.producerId());
      } else if (batch.isTransactional()) {
        earlierProducerIds.add(batch.producerId());
      }
    }
    boolean wasHeld = isHeld;
    endOffset = data.highWatermark();
    isHeld = nextOffset >= data.lastStableOffset() && nextOffset < endOffset;
    if (!isHeld || !wasHeld || nextOffset != stableOffset) {
      hasVerdict |= wasHeld || nextOffset >= endOffset;
      restartProbe(nextOffset, nowNanos);
    }
    mayProbe = true;
  }

  /**
   * Returns the offset from which to probe now, or null. Each probe needs an {@link #addRead} since
   * the last, so that probes cannot starve the reader.
   */
  @Nullable Long findProbeOffset(long nowNanos) {
    return mayProbe && isHeld(nowNanos) && hiddenOffset == null && probeOffset < endOffset
        ? probeOffset
        : null;
  }

  void startProbe() {
    mayProbe = false;
  }

  /** Takes the response to a probe from {@code startOffset}. The reader reports any error. */
  void addProbe(PartitionData data, long startOffset) {
    if (startOffset != probeOffset || data.errorCode() != Errors.NONE.code()) {
      return;
    }
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
        batch.ensureValid();
        addProbedBatch(batch);
        probeOffset = batch.nextOffset();
      }
    } catch (CorruptRecordException _) {
      // The reader pauses at this batch once the transaction has ended.
    }
    hasVerdict |= probeOffset >= data.highWatermark();
  }

  /** Returns false while the transaction that the reader has met first may hide a message. */
  boolean hasVerdict() {
    return hasVerdict || !isHeld;
  }

  /** Returns whether one transaction has held the reader for {@link #PROBE_DELAY}. */
  boolean isHeld(long nowNanos) {
    return isHeld && nowNanos - heldNanos >= PROBE_DELAY.toNanos();
  }

  /** Returns the offset of a committed message that the open transaction hides, or null. */
  @Nullable Long findHiddenOffset(long nowNanos) {
    return hiddenOffset == null && nowNanos - heldNanos >= OVERLAP_TIMEOUT.toNanos()
        ? overlappingOffset
        : hiddenOffset;
  }

  private void restartProbe(long nextOffset, long nowNanos) {
    stableOffset = nextOffset;
    probeOffset = nextOffset;
    heldNanos = nowNanos;
    hiddenOffset = null;
    overlappingOffset = null;
    firstOffsetsByProducerId.clear();
    overlappingProducerIds.clear();
    overlappingProducerIds.addAll(earlierProducerIds);
  }

  private void addProbedBatch(RecordBatch batch) {
    long producerId = batch.producerId();
    if (!batch.isTransactional()) {
      addCommittedMessage(batch.baseOffset(), false);
    } else if (!batch.isControlBatch()) {
      firstOffsetsByProducerId.putIfAbsent(producerId, batch.baseOffset());
    } else {
      boolean isOverlapping = overlappingProducerIds.remove(producerId);
      long firstOffset = firstOffsetsByProducerId.getOrDefault(producerId, -1);
      firstOffsetsByProducerId.remove(producerId);
      for (Record marker : batch) {
        if (firstOffset >= 0 && ControlRecordType.parse(marker.key()) == ControlRecordType.COMMIT) {
          addCommittedMessage(firstOffset, isOverlapping);
        }
      }
    }
  }

  private void addCommittedMessage(long offset, boolean isOverlapping) {
    if (isOverlapping && overlappingOffset == null) {
      overlappingOffset = offset;
    } else if (!isOverlapping && hiddenOffset == null) {
      hiddenOffset = offset;
    }
  }
}
