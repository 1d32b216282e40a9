package dev.ridethrough.runtime.ingest;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Finds corrupt base offsets in a fetch response, which no checksum covers. Compaction leaves gaps,
 * but never an overlap.
 */
final class BatchOrder {
  private BatchOrder() {}

  static List<RecordBatch> listBatches(PartitionData data) {
    List<RecordBatch> batches = new ArrayList<>();
    FetchResponse.recordsOrFail(data).batches().forEach(batches::add);
    return batches;
  }

  static boolean hasBaseOffset(RecordBatch batch) {
    return batch.magic() >= RecordBatch.MAGIC_VALUE_V2;
  }

  /** Returns the index of the first batch that starts before its predecessor's end, or the size. */
  static int findOverlapIndex(List<RecordBatch> batches) {
    for (int index = 1; index < batches.size(); index++) {
      RecordBatch batch = batches.get(index);
      if (hasBaseOffset(batch) && batch.baseOffset() < batches.get(index - 1).nextOffset()) {
        return index;
      }
    }
    return batches.size();
  }

  /**
   * Removes the batches from the first overlap on, and then the last batch if nothing confirms its
   * offset. A batch that is alone in {@code data} stays if it is within the partition. Returns
   * whether it has removed any.
   */
  static boolean removeSuspectBatches(PartitionData data, long fetchOffset) {
    List<RecordBatch> batches = listBatches(data);
    int count = findOverlapIndex(batches);
    if (count == 0 || !hasBaseOffset(batches.get(count - 1))) {
      return false;
    }
    RecordBatch last = batches.get(count - 1);
    long expectedOffset = count == 1 ? fetchOffset : batches.get(count - 2).nextOffset();
    boolean isPlausible =
        batches.size() == 1
            ? last.baseOffset() >= 0
                && last.nextOffset() > fetchOffset
                && last.nextOffset() <= data.highWatermark()
            : count == batches.size() && last.nextOffset() == data.highWatermark();
    if (last.baseOffset() != expectedOffset && !isPlausible) {
      count--;
    }
    int byteCount = batches.stream().limit(count).mapToInt(RecordBatch::sizeInBytes).sum();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    data.setRecords(MemoryRecords.readableRecords(records.buffer().slice().limit(byteCount)));
    return count < batches.size();
  }
}
