package dev.ridethrough.broker.store;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of storage: the records that one client appended to one partition in one step. The same
 * bytes go to the stores, to their disks and to the readers: the header, then each record's
 * timestamp, length and value, then a CRC32C of all that.
 */
record Entry(EntryHeader header, SharedBuffer buffer, int startIndex) {
  static final int OVERHEAD_BYTES = EntryHeader.BYTES + Integer.BYTES;
  static final int RECORD_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;
  static final int MAX_BYTES = OVERHEAD_BYTES + RECORD_OVERHEAD_BYTES + Log.MAX_RECORD_BYTES;

  /**
   * Returns the entry at {@code startIndex}, unverified, or null if it would pass {@code endIndex}.
   */
  static @Nullable Entry findEntry(SharedBuffer buffer, int startIndex, int endIndex) {
    if (endIndex - startIndex < OVERHEAD_BYTES) {
      return null;
    }
    EntryHeader header = EntryHeader.readFrom(buffer.sliceBytes(startIndex, EntryHeader.BYTES));
    return header.byteCount() < OVERHEAD_BYTES
            || header.byteCount() > Math.min(MAX_BYTES, endIndex - startIndex)
        ? null
        : new Entry(header, buffer, startIndex);
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  static int sumBytes(List<Entry> entries) {
    int byteCount = 0;
    for (Entry entry : entries) {
      byteCount += entry.header.byteCount();
    }
    return byteCount;
  }

  /** Fills its range of the buffer, which the header has sized for {@code records}. */
  void writeRecords(List<PendingRecord> records) {
    ByteBuffer target = header.writeTo(wrapBytes());
    for (PendingRecord record : records) {
      target.putLong(record.timestampMillis()).putInt(record.value().length).put(record.value());
    }
    target.putInt(computeChecksum(target.slice(0, target.position())));
  }

  boolean isIntact() {
    int checkedBytes = header.byteCount() - Integer.BYTES;
    ByteBuffer bytes = wrapBytes();
    return bytes.getInt(checkedBytes) == computeChecksum(bytes.limit(checkedBytes));
  }

  /** Returns whether it holds only manifests and notices. */
  boolean isDerived() {
    List<LogRecord> records = new ArrayList<>(2);
    readRecords(records::add);
    return records.stream()
        .allMatch(
            record ->
                InputRecordCodec.isDerived(
                    record.buffer(), record.startIndex(), record.byteCount()));
  }

  ByteBuffer wrapBytes() {
    return buffer.sliceBytes(startIndex, header.byteCount());
  }

  /** Passes on each record. Its value is copied only if the buffer is direct. */
  void readRecords(Consumer<LogRecord> consumer) {
    ByteBuffer source = wrapBytes();
    if (source.isDirect()) {
      source = ByteBuffer.allocate(source.limit()).put(source);
    }
    source.position(EntryHeader.BYTES);
    while (source.remaining() > Integer.BYTES) {
      long timestampMillis = source.getLong();
      int byteCount = source.getInt();
      int valueIndex = source.arrayOffset() + source.position();
      consumer.accept(
          new LogRecord(header.offset(), timestampMillis, source.array(), valueIndex, byteCount));
      source.position(source.position() + byteCount);
    }
  }
}
