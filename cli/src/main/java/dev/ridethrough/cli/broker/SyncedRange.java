package dev.ridethrough.cli.broker;

import org.apache.kafka.common.Uuid;

/**
 * What the files of one log hold after any crash or power loss.
 *
 * @param topicId {@link Uuid#ZERO_UUID} until the log's first sync
 * @param startOffset the records below it are trimmed
 * @param contiguousOffset below it, offsets may have gaps and batches may lack a leader epoch entry
 * @param endOffset the records below it are synced
 */
record SyncedRange(Uuid topicId, long startOffset, long contiguousOffset, long endOffset) {
  /** Returns the offset from which every record must exist. */
  long getFirstRequiredOffset() {
    return Math.max(startOffset, contiguousOffset);
  }

  SyncedRange raiseStartOffset(long offset) {
    return new SyncedRange(topicId, Math.max(startOffset, offset), contiguousOffset, endOffset);
  }

  SyncedRange raiseContiguousOffset(long offset) {
    return new SyncedRange(topicId, startOffset, Math.max(contiguousOffset, offset), endOffset);
  }
}
