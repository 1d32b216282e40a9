package dev.ridethrough.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable little-endian output buffer. {@link ByteReader} is its inverse. */
public final class ByteWriter {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] buffer;
  private int length;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public int getLength() {
    return length;
  }

  public ByteWriter writeByte(int value) {
    ensureRemaining(1);
    buffer[length++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeLong(long value) {
    ensureRemaining(Long.BYTES);
    LONG_VIEW.set(buffer, length, value);
    length += Long.BYTES;
    return this;
  }

  /** Writes the first {@code byteCount} bytes of the little-endian form of {@code words}. */
  public ByteWriter writeWords(long[] words, int byteCount) {
    int wordCount = Math.ceilDiv(byteCount, Long.BYTES);
    ensureRemaining(wordCount * Long.BYTES);
    ByteBuffer.wrap(buffer, length, wordCount * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(words, 0, wordCount);
    length += byteCount;
    return this;
  }

  /** Writes {@code value} as an unsigned LEB128 number. */
  public ByteWriter writeVarLong(long value) {
    ensureRemaining(10);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      buffer[length++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    buffer[length++] = (byte) remainder;
    return this;
  }

  /** Writes {@code value} in zigzag encoding, which is short for small magnitudes. */
  public ByteWriter writeSignedVarLong(long value) {
    return writeVarLong(value << 1 ^ value >> 63);
  }

  /** Writes bytes without a length prefix. */
  public ByteWriter writeRawBytes(byte[] source, int offset, int byteCount) {
    ensureRemaining(byteCount);
    System.arraycopy(source, offset, buffer, length, byteCount);
    length += byteCount;
    return this;
  }

  /** Writes the elements {@code indexes[0..count)} of an array of {@code elementBytes} each. */
  public void writeElements(byte[] source, int elementBytes, int[] indexes, int count) {
    ensureRemaining(Math.multiplyExact(count, elementBytes));
    if (elementBytes < Long.BYTES || elementBytes > 3 * Long.BYTES) {
      for (int position = 0; position < count; position++) {
        writeRawBytes(source, indexes[position] * elementBytes, elementBytes);
      }
      return;
    }
    // Three overlapping words cost less than a call of System.arraycopy.
    byte[] target = buffer;
    int lastOffset = elementBytes - Long.BYTES;
    int targetStart = length;
    for (int position = 0; position < count; position++) {
      int start = indexes[position] * elementBytes;
      copyWord(source, start, target, targetStart);
      copyWord(source, start + lastOffset / 2, target, targetStart + lastOffset / 2);
      copyWord(source, start + lastOffset, target, targetStart + lastOffset);
      targetStart += elementBytes;
    }
    length = targetStart;
  }

  private static void copyWord(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset));
  }

  /** Writes bytes with a length prefix. */
  public ByteWriter writeBytes(byte[] value) {
    return writeVarLong(value.length).writeRawBytes(value, 0, value.length);
  }

  public ByteWriter writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a presence flag, then {@code value} if it is not null. */
  public <T> ByteWriter writeOptional(@Nullable T value, Consumer<T> valueWriter) {
    writeBoolean(value != null);
    if (value != null) {
      valueWriter.accept(value);
    }
    return this;
  }

  /** Writes the size of {@code elements}, then each element. */
  public <T> ByteWriter writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeVarLong(elements.size());
    elements.forEach(elementWriter);
    return this;
  }

  /** Appends {@code byteCount} bytes for the caller to fill, and returns the index of the first. */
  public int reserveBytes(int byteCount) {
    ensureRemaining(byteCount);
    length += byteCount;
    return length - byteCount;
  }

  /** Returns the backing array, whose first {@link #getLength} bytes are valid until a write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards the content and keeps the capacity. */
  public void clearBytes() {
    length = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  /** Makes the backing array extend at least {@code byteCount} bytes past the content. */
  public void ensureRemaining(int byteCount) {
    if (buffer.length - length < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(length, byteCount), 2 * buffer.length));
    }
  }
}
