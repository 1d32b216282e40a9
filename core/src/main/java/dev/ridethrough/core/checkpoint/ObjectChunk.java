package dev.ridethrough.core.checkpoint;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.LogRecord;
import java.util.OptionalInt;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The records of a checkpoint topic. Each has a version, the checksum of its {@link StoredObject},
 * its index, a part of the content, and a checksum of all that.
 */
final class ObjectChunk {
  private static final int VERSION = 1;
  private static final int CONTENT_BYTES = 256 << 10;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  private ObjectChunk() {}

  /** An empty object has one empty chunk. */
  static int countChunks(StoredObject object) {
    return Math.max(1, Math.ceilDiv(object.byteCount(), CONTENT_BYTES));
  }

  /** Both CRCs are intrinsics, and so fast in code that runs too rarely to be compiled. */
  static long computeChecksum(byte[] bytes, int startIndex, int byteCount) {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    high.update(bytes, startIndex, byteCount);
    low.update(bytes, startIndex, byteCount);
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  static byte[] encodeChunk(StoredObject object, byte[] content, int index) {
    int byteCount = getContentBytes(object, index);
    ByteWriter writer = new ByteWriter(HEADER_BYTES + byteCount + Long.BYTES);
    writer.writeByte(VERSION).writeLong(object.checksum()).writeLong(index);
    writer.writeRawBytes(content, index * CONTENT_BYTES, byteCount);
    return writer.writeLong(computeChecksum(writer.getBuffer(), 0, writer.getLength())).getBuffer();
  }

  /**
   * If {@code record} is an intact chunk of {@code object}, copies its part into {@code content}
   * and returns its index.
   */
  static OptionalInt copyChunk(LogRecord record, StoredObject object, byte[] content) {
    int byteCount = record.byteCount() - HEADER_BYTES - Long.BYTES;
    ByteReader reader = new ByteReader(record.buffer(), record.startIndex(), record.byteCount());
    if (byteCount < 0 || reader.readByte() != VERSION || reader.readLong() != object.checksum()) {
      return OptionalInt.empty();
    }

    long index = reader.readLong();
    int contentIndex = reader.skipBytes(byteCount);
    if (index < 0
        || index >= countChunks(object)
        || byteCount != getContentBytes(object, (int) index)
        || reader.readLong()
            != computeChecksum(record.buffer(), record.startIndex(), HEADER_BYTES + byteCount)) {
      return OptionalInt.empty();
    }

    System.arraycopy(
        record.buffer(), contentIndex, content, (int) index * CONTENT_BYTES, byteCount);
    return OptionalInt.of((int) index);
  }

  private static int getContentBytes(StoredObject object, int index) {
    return Math.min(CONTENT_BYTES, object.byteCount() - index * CONTENT_BYTES);
  }
}
