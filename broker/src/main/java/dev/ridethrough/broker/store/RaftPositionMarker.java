package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.HistoryPosition;
import java.util.List;
import java.util.Optional;

/**
 * States that the entries of one run of a store, up to a point, had arrived before Raft committed
 * {@code position}. While the Raft log includes that position, it also includes the ledger entries
 * from which their manifests and notices follow. It is stored as the header of an empty entry.
 *
 * @param firstNumber the run's first segment
 * @param lastNumber the last segment that it covers
 * @param byteCount the bytes that it covers of that segment
 */
record RaftPositionMarker(
    HistoryPosition position, long firstNumber, long lastNumber, int byteCount) {
  /** No topic has this ID. */
  private static final long TOPIC_ID = 0;

  static Optional<RaftPositionMarker> parseHeader(EntryHeader header) {
    return header.partition().topicId() == TOPIC_ID
        ? Optional.of(
            new RaftPositionMarker(
                new HistoryPosition(header.writerId(), header.sequence()),
                header.offset(),
                header.timestampMillis(),
                header.partition().index()))
        : Optional.empty();
  }

  Entry toEntry() {
    EntryHeader header =
        new EntryHeader(
            new PartitionKey(TOPIC_ID, byteCount),
            position.termId(),
            position.index(),
            firstNumber,
            lastNumber,
            Entry.OVERHEAD_BYTES);
    Entry entry = new Entry(header, SharedBuffer.wrapArray(new byte[Entry.OVERHEAD_BYTES]), 0);
    entry.writeRecords(List.of());
    return entry;
  }

  int countCoveredBytes(long segmentNumber) {
    if (segmentNumber < firstNumber || segmentNumber > lastNumber) {
      return 0;
    }
    return segmentNumber == lastNumber ? byteCount : Integer.MAX_VALUE;
  }
}
