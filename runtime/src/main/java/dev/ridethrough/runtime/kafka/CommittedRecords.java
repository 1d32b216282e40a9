package dev.ridethrough.runtime.kafka;

import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The record batches of one partition in a fetch response, without control batches and aborted
 * transactions. They are still compressed.
 *
 * @param start the position of the fetch, which may be inside the first batch
 * @param end follows all batches of the response
 */
public record CommittedRecords(SourcePosition start, SourcePosition end, List<Batch> batches) {
  /** A record batch and its bytes. */
  record Batch(RecordBatch header, ByteBuffer bytes) {}

  /** Ends before a batch with a wrong checksum, or throws CorruptRecordException for the first. */
  public static CommittedRecords fromResponse(PartitionData data, SourcePosition start) {
    Queue<AbortedTransaction> abortions =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    abortions.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    Set<Long> abortedProducerIds = new HashSet<>();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    ByteBuffer buffer = records.buffer();
    List<Batch> batches = new ArrayList<>();
    SourcePosition end = start;
    int position = buffer.position();
    for (RecordBatch batch : records.batches()) {
      if (position == buffer.position()) {
        batch.ensureValid();
      } else if (!batch.isValid()) {
        break;
      }
      while (!abortions.isEmpty() && abortions.element().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(abortions.remove().producerId());
      }
      if (batch.isControlBatch()) {
        for (Record marker : batch) {
          if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
            abortedProducerIds.remove(batch.producerId());
          }
        }
      } else if (!batch.isTransactional() || !abortedProducerIds.contains(batch.producerId())) {
        batches.add(new Batch(batch, buffer.slice(position, batch.sizeInBytes())));
      }
      position += batch.sizeInBytes();
      if (batch.nextOffset() > end.offset()) {
        end = SourcePosition.fromEpoch(batch.nextOffset(), batch.partitionLeaderEpoch());
      }
    }
    return new CommittedRecords(start, end, batches);
  }

  /**
   * Removes the batches from the first one on that does not continue the offsets from {@code
   * startOffset}, and returns whether there was one. No checksum covers a batch's offset and
   * length.
   */
  public static boolean truncateAtDiscontinuity(PartitionData data, long startOffset) {
    List<BatchRange> batches = BatchRange.listRanges(data);
    long expectedOffset = startOffset;
    int confirmedCount = 0;
    for (int index = 0; index < batches.size() && batches.get(index).hasBaseOffset(); index++) {
      BatchRange batch = batches.get(index);
      boolean isAligned = batch.baseOffset() == expectedOffset;
      if (!isAligned
          && (index > 0 || batch.baseOffset() > startOffset || batch.nextOffset() <= startOffset)) {
        BatchRange.truncateResponse(data, batches.subList(0, confirmedCount));
        return true;
      }
      confirmedCount = isAligned ? index + 1 : 0;
      expectedOffset = batch.nextOffset();
    }
    return false;
  }

  /**
   * Returns an offset above each that the batches lack, from {@code startOffset} on or in the first
   * batch. Returns 0 if they lack none.
   */
  public static long findGapEndOffset(PartitionData data, long startOffset) {
    long gapEndOffset = 0;
    long expectedOffset = startOffset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      Integer messageCount = batch.countOrNull();
      if (messageCount != null && messageCount < batch.nextOffset() - batch.baseOffset()) {
        gapEndOffset = batch.nextOffset();
      } else if (batch.baseOffset() > expectedOffset) {
        gapEndOffset = batch.baseOffset();
      }
      expectedOffset = batch.nextOffset();
    }
    return gapEndOffset;
  }

  /** Moves the start past the messages that had been read before one of {@code truncations}. */
  public CommittedRecords skipRestoredMessages(List<Truncation> truncations) {
    SourcePosition newStart = start;
    for (Truncation truncation : truncations) {
      for (Batch batch : batches) {
        int epoch = batch.header.partitionLeaderEpoch();
        long readOffset = Math.min(truncation.offset(), batch.header.nextOffset());
        if (epoch <= truncation.leaderEpoch() && readOffset > newStart.offset()) {
          newStart = SourcePosition.fromEpoch(readOffset, epoch);
        }
      }
    }
    return new CommittedRecords(newStart, end, batches);
  }

  /** Returns the number of messages by the headers, which may exceed that after {@code start}. */
  public long estimateMessageCount() {
    return batches.stream()
        .mapToLong(batch -> Objects.requireNonNullElse(batch.header.countOrNull(), 1))
        .sum();
  }
}
