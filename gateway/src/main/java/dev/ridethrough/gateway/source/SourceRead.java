package dev.ridethrough.gateway.source;

/**
 * What one fetch found in one partition of a Kafka source.
 *
 * @param fromRow the index of the partition's first message in the fetch's rows
 * @param toRow exclusive
 * @param nextOffset the reader's position after the read
 * @param endOffset the partition's end, including open transactions
 * @param isAtOpenTransaction whether {@code nextOffset} belongs to an open transaction
 */
public record SourceRead(
    int fromRow, int toRow, long nextOffset, long endOffset, boolean isAtOpenTransaction) {
  long countUnreadOffsets() {
    return Math.max(0, endOffset - nextOffset);
  }
}
