package dev.ridethrough.runtime.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The offsets that the header of a record batch claims, in any message format.
 *
 * @param hasBaseOffset false for a compressed message set of Kafka before 0.11 that cannot be
 *     decoded. A reader stops there, so its offsets need no check.
 */
public record BatchRange(
    boolean hasBaseOffset, long baseOffset, long nextOffset, long checksum, int sizeBytes) {
  public static List<BatchRange> listRanges(PartitionData data) {
    List<BatchRange> ranges = new ArrayList<>();
    FetchResponse.recordsOrFail(data).batches().forEach(batch -> ranges.add(fromBatch(batch)));
    return ranges;
  }

  /** Removes all batches from {@code data} except {@code prefix}, which are its first ones. */
  public static void truncateResponse(PartitionData data, List<BatchRange> prefix) {
    int byteCount = prefix.stream().mapToInt(BatchRange::sizeBytes).sum();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    data.setRecords(MemoryRecords.readableRecords(records.buffer().slice().limit(byteCount)));
  }

  private static BatchRange fromBatch(RecordBatch batch) {
    long baseOffset = batch.lastOffset();
    boolean hasBaseOffset = true;
    if (!(batch instanceof Record wrapper)) {
      baseOffset = batch.baseOffset();
    } else if (batch.isCompressed()) {
      // The header has only the last offset. The checksum covers the distances between the others.
      try {
        batch.ensureValid();
        MessageCursor.checkLegacySize(batch, wrapper);
        LongSummaryStatistics offsets = new LongSummaryStatistics();
        batch.forEach(message -> offsets.accept(message.offset()));
        baseOffset -= offsets.getMax() - offsets.getMin();
      } catch (KafkaException _) {
        hasBaseOffset = false;
      }
    }
    return new BatchRange(
        hasBaseOffset, baseOffset, batch.nextOffset(), batch.checksum(), batch.sizeInBytes());
  }
}
