package dev.ridethrough.broker.ordered;

import java.util.List;
import java.util.Optional;

/** A record of an ordered topic. If it has a {@code payload}, that blob holds its value. */
@SuppressWarnings("ArrayRecordComponent")
record StoredRecord(long timestampMillis, Optional<BlobId> payload, byte[] value) {
  /** Larger values bypass Raft, unless they fit in the {@link InlineBudget}. */
  static final int MAX_INLINE_BYTES = 32 << 10;

  private static final int OVERHEAD_BYTES = 32;

  static StoredRecord fromValue(long timestampMillis, byte[] value) {
    return new StoredRecord(timestampMillis, Optional.empty(), value);
  }

  static StoredRecord fromPayload(long timestampMillis, BlobId payload) {
    return new StoredRecord(timestampMillis, Optional.of(payload), new byte[0]);
  }

  static int sumInlineBytes(List<StoredRecord> records) {
    return records.stream().mapToInt(StoredRecord::measureInlineBytes).sum();
  }

  /** Returns the approximate size without the payload. */
  int measureInlineBytes() {
    return OVERHEAD_BYTES + value.length;
  }

  int measureTotalBytes() {
    return measureInlineBytes() + payload.map(BlobId::byteCount).orElse(0);
  }
}
