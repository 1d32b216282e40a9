package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Encodes an array of longs, whose length the reader knows, as chunks of {@link PackedLongs}. It is
 * for messages whose encoding time matters more than their size.
 */
public final class PackedChunks {
  private static final int CHUNK_LENGTH = 1024;

  private PackedChunks() {}

  public static void writeLongs(ByteWriter writer, long[] values, int count) {
    long[] chunk = new long[Math.min(count, CHUNK_LENGTH)];
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      System.arraycopy(values, start, chunk, 0, length);
      PackedLongs.writeValues(writer, chunk, length);
    }
    writePadding(writer, count);
  }

  /** Writes values that {@link #readLongs} reads. */
  public static void writeInts(ByteWriter writer, int[] values, int count) {
    long[] chunk = new long[Math.min(count, CHUNK_LENGTH)];
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      for (int index = 0; index < length; index++) {
        chunk[index] = values[start + index];
      }
      PackedLongs.writeValues(writer, chunk, length);
    }
    writePadding(writer, count);
  }

  public static long[] readLongs(ByteReader reader, int count) {
    PackedLongs[] chunks = new PackedLongs[Math.ceilDiv(count, CHUNK_LENGTH)];
    for (int index = 0; index < chunks.length; index++) {
      int length = Math.min(CHUNK_LENGTH, count - index * CHUNK_LENGTH);
      chunks[index] = PackedLongs.readFrom(reader, reader.getBuffer(), length);
    }
    reader.skipBytes(count == 0 ? 0 : PackedLongs.PADDING_BYTES);
    long[] values = new long[count];
    for (int index = 0; index < chunks.length; index++) {
      int start = index * CHUNK_LENGTH;
      chunks[index].unpackValues(0, values, start, Math.min(count, start + CHUNK_LENGTH));
    }
    return values;
  }

  private static void writePadding(ByteWriter writer, int count) {
    if (count > 0) {
      writer.writeLong(0);
    }
  }
}
