package dev.ridethrough.gateway.source;

import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;

/**
 * What one fetch found in one partition of a Kafka source.
 *
 * @param fromRow the index of the partition's first message in the fetch's rows
 * @param toRow exclusive
 * @param nextOffset the reader's position after the read
 * @param endOffset the partition's end, including open transactions
 * @param unreadReason why the offsets from {@code nextOffset} on are unread, if there are any
 */
public record SourceRead(
    int fromRow, int toRow, long nextOffset, long endOffset, HoldReason unreadReason) {
  long countUnreadOffsets() {
    return Math.max(0, endOffset - nextOffset);
  }
}
