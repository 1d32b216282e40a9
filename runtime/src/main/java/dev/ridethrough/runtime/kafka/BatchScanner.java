package dev.ridethrough.runtime.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Finds the valid batches in a fetch response, which a broker copies from its disk unchecked. */
final class BatchScanner {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private BatchScanner() {}

  /**
   * After an invalid batch, searches byte by byte for the next valid one.
   *
   * @param isAtSizeLimit whether a size limit may have truncated the last batch of {@code bytes}
   */
  static List<FetchedBatch> scanBatches(ByteBuffer bytes, boolean isAtSizeLimit) {
    List<FetchedBatch> batches = new ArrayList<>();
    boolean followsInvalidBytes = false;
    int position = bytes.position();
    while (bytes.limit() - position >= HEADER_BYTES) {
      int batchBytes = Records.LOG_OVERHEAD + bytes.getInt(position + Records.SIZE_OFFSET);
      RecordBatch batch = readValidBatch(bytes, position, batchBytes);
      if (batch != null) {
        position += batchBytes;
        OptionalLong successorOffset =
            bytes.limit() - position >= Long.BYTES
                ? OptionalLong.of(bytes.getLong(position))
                : OptionalLong.empty();
        batches.add(new FetchedBatch(batch, followsInvalidBytes, successorOffset));
        followsInvalidBytes = false;
      } else if (isAtSizeLimit
          && !followsInvalidBytes
          && batchBytes > bytes.limit() - position
          && batchBytes <= LogAppender.MAX_BATCH_BYTES) {
        break;
      } else {
        position++;
        followsInvalidBytes = true;
      }
    }
    return batches;
  }

  private static @Nullable RecordBatch readValidBatch(
      ByteBuffer bytes, int position, int batchBytes) {
    if (bytes.get(position + Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2
        || batchBytes < HEADER_BYTES
        || batchBytes > bytes.limit() - position
        || bytes.getInt(position + DefaultRecordBatch.RECORDS_COUNT_OFFSET)
            != bytes.getInt(position + DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET) + 1) {
      return null;
    }
    RecordBatch batch =
        MemoryRecords.readableRecords(bytes.slice(position, batchBytes)).firstBatch();
    return batch.isValid() ? batch : null;
  }
}
