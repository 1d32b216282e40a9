package dev.ridethrough.core.gateway.ingest;

/**
 * What one cycle of a reader found in one partition of a Kafka source.
 *
 * @param fromRow the index of the partition's first message in the cycle's batch
 * @param toRow exclusive
 * @param nextOffset the reader's position after the read
 * @param endOffset the partition's end before the read, including open transactions
 * @param isAtOpenTransaction whether {@code nextOffset} belongs to an open transaction
 */
public record SourceRead(
    int fromRow, int toRow, long nextOffset, long endOffset, boolean isAtOpenTransaction) {
  long countUnreadOffsets() {
    return Math.max(0, endOffset - nextOffset);
  }
}
