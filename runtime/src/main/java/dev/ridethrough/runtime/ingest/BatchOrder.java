package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.BatchRange;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/**
 * Finds corrupt base offsets in a fetch response, which no checksum covers. Compaction leaves gaps,
 * but never an overlap.
 */
final class BatchOrder {
  private BatchOrder() {}

  /** Returns the index of the first batch that starts before its predecessor's end, or the size. */
  static int findOverlapIndex(List<BatchRange> batches) {
    for (int index = 1; index < batches.size(); index++) {
      BatchRange batch = batches.get(index);
      if (batch.hasBaseOffset() && batch.baseOffset() < batches.get(index - 1).nextOffset()) {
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
    List<BatchRange> batches = BatchRange.listRanges(data);
    int count = findOverlapIndex(batches);
    if (count == 0 || !batches.get(count - 1).hasBaseOffset()) {
      return false;
    }
    BatchRange last = batches.get(count - 1);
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
    BatchRange.truncateResponse(data, batches.subList(0, count));
    return count < batches.size();
  }
}
