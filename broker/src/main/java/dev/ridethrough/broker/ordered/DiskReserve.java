package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.log.Topics;

/**
 * The free space that blobs leave on a broker's disk. Deleting a job and expiring results need the
 * control topic and the Raft journal, so results stop first.
 */
final class DiskReserve {
  /** Marks the {@link BlobId#number} of a payload of the control topic or of a ledger. */
  private static final long ESSENTIAL_FLAG = 1L << 48;

  private static final long RESERVED_BYTES = 128L << 20;
  private static final long ESSENTIAL_RESERVED_BYTES = 16L << 20;

  /** Reads and the expiry of results append a marker, which must pass within the reserve. */
  private static final int MAX_MARKER_BYTES = 128;

  private DiskReserve() {}

  static long createBlobNumber(String topic, long sequence) {
    return isEssential(topic) ? ESSENTIAL_FLAG | sequence : sequence;
  }

  static long getReservedBytes(BlobId id) {
    return (id.number() & ESSENTIAL_FLAG) == 0 ? RESERVED_BYTES : ESSENTIAL_RESERVED_BYTES;
  }

  /** A voter cannot refuse an inline value, so near the reserve small values become blobs too. */
  static int getMaxInlineBytes(String topic, long usableBytes) {
    return isEssential(topic) || usableBytes >= RESERVED_BYTES * 3 / 2
        ? StoredRecord.MAX_INLINE_BYTES
        : MAX_MARKER_BYTES;
  }

  private static boolean isEssential(String topic) {
    return topic.equals(Topics.CONTROL.topic()) || topic.endsWith(".ledger");
  }
}
