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
@SuppressWarnings("ArrayRecordComponent")
record Entry(EntryHeader header, byte[] buffer, int startIndex) {
  static final int OVERHEAD_BYTES = EntryHeader.BYTES + Integer.BYTES;
  static final int RECORD_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;
  static final int MAX_BYTES = OVERHEAD_BYTES + RECORD_OVERHEAD_BYTES + Log.MAX_RECORD_BYTES;

  /**
   * Returns the entry at {@code startIndex}, unverified, or null if it would pass {@code endIndex}.
   */
  static @Nullable Entry findEntry(byte[] buffer, int startIndex, int endIndex) {
    if (endIndex - startIndex < OVERHEAD_BYTES) {
      return null;
    }
    EntryHeader header =
        EntryHeader.readFrom(ByteBuffer.wrap(buffer, startIndex, EntryHeader.BYTES));
    return header.byteCount() < OVERHEAD_BYTES
            || header.byteCount() > Math.min(MAX_BYTES, endIndex - startIndex)
        ? null
        : new Entry(header, buffer, startIndex);
  }

  static void writeEntry(EntryHeader header, List<PendingRecord> records, MessageParts target) {
    CRC32C checksum = new CRC32C();
    Consumer<byte[]> writer =
        bytes -> {
          checksum.update(bytes);
          target.addBytes(bytes, 0, bytes.length);
        };
    writer.accept(header.writeTo(ByteBuffer.allocate(EntryHeader.BYTES)).array());
    for (PendingRecord record : records) {
      ByteBuffer prefix = ByteBuffer.allocate(RECORD_OVERHEAD_BYTES);
      writer.accept(prefix.putLong(record.timestampMillis()).putInt(record.value().length).array());
      writer.accept(record.value());
    }
    writer.accept(ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }

  static int computeChecksum(byte[] bytes, int startIndex, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startIndex, byteCount);
    return (int) checksum.getValue();
  }

  static int sumBytes(List<Entry> entries) {
    int byteCount = 0;
    for (Entry entry : entries) {
      byteCount += entry.header.byteCount();
    }
    return byteCount;
  }

  boolean isIntact() {
    int checkedBytes = header.byteCount() - Integer.BYTES;
    return computeChecksum(buffer, startIndex, checkedBytes)
        == ByteBuffer.wrap(buffer).getInt(startIndex + checkedBytes);
  }

  /** Returns whether it holds only manifests and notices. */
  boolean isDerived() {
    List<LogRecord> records = new ArrayList<>(2);
    readRecords(records::add);
    return records.stream()
        .allMatch(
            record -> InputRecordCodec.isDerived(buffer, record.startIndex(), record.byteCount()));
  }

  ByteBuffer wrapBytes() {
    return ByteBuffer.wrap(buffer, startIndex, header.byteCount());
  }

  /** Passes on each record, without copying its value. */
  void readRecords(Consumer<LogRecord> consumer) {
    ByteBuffer source = wrapBytes().position(startIndex + EntryHeader.BYTES);
    while (source.remaining() > Integer.BYTES) {
      long timestampMillis = source.getLong();
      int byteCount = source.getInt();
      consumer.accept(
          new LogRecord(header.offset(), timestampMillis, buffer, source.position(), byteCount));
      source.position(source.position() + byteCount);
    }
  }
}
