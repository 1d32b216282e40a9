package dev.ridethrough.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Throws {@link FormatException} on malformed input. */
public final class ByteReader {
  private final byte[] buffer;
  private final int endIndex;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  /** Reads {@code byteCount} bytes from {@code startIndex}. Positions are indexes of the buffer. */
  public ByteReader(byte[] buffer, int startIndex, int byteCount) {
    this.buffer = buffer;
    position = startIndex;
    endIndex = startIndex + byteCount;
  }

  /** Returns the array that positions refer to. It must not be modified. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return endIndex - position;
  }

  /** Reads a format version byte and checks that it is {@code expectedVersion}. */
  public void checkVersion(String formatName, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new FormatException(
          "%s has version=%d, expected %d".formatted(formatName, version, expectedVersion));
    }
  }

  /** Reads a format version byte and checks that it is from 1 to {@code latestVersion}. */
  public int readVersion(String formatName, int latestVersion) {
    int version = readByte();
    if (version < 1 || version > latestVersion) {
      throw new FormatException(
          "%s has version=%d, expected 1 to %d".formatted(formatName, version, latestVersion));
    }
    return version;
  }

  /** Returns the next byte as an unsigned value. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads four little-endian bytes. */
  public int readInt() {
    return readByte() | readByte() << 8 | readByte() << 16 | readByte() << 24;
  }

  /** Advances by {@code byteCount}, and returns a reader of those bytes. */
  public ByteReader readSlice(int byteCount) {
    return new ByteReader(buffer, skipBytes(byteCount), byteCount);
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(buffer, skipBytes(Long.BYTES));
  }

  /**
   * Fills the first {@code byteCount} little-endian bytes of {@code words}, and zeroes the rest of
   * the last word.
   */
  public void readWords(long[] words, int byteCount) {
    int start = skipBytes(byteCount);
    int wordCount = byteCount / Long.BYTES;
    for (int index = 0; index < wordCount; index++) {
      words[index] = (long) ByteWriter.LONG_VIEW.get(buffer, start + index * Long.BYTES);
    }
    if (byteCount % Long.BYTES > 0) {
      long word = 0;
      for (int index = byteCount - 1; index >= wordCount * Long.BYTES; index--) {
        word = word << Byte.SIZE | buffer[start + index] & 0xFF;
      }
      words[wordCount] = word;
    }
  }

  public long readVarLong() {
    long value = 0;
    // A local index keeps each byte from waiting for the store of the previous position.
    int index = position;
    for (int shift = 0; shift < Long.SIZE && index < endIndex; shift += 7) {
      byte nextByte = buffer[index++];
      value |= (long) (nextByte & 0x7F) << shift;
      if (nextByte >= 0) {
        position = index;
        return value;
      }
    }
    throw new FormatException(
        "varint at position=%d exceeds 10 bytes or length=%d".formatted(position, endIndex));
  }

  public long readSignedVarLong() {
    long encoded = readVarLong();
    return encoded >>> 1 ^ -(encoded & 1);
  }

  /** Reads a varint that must be a non-negative {@code int}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new FormatException(
          "value=%d before position=%d is not a non-negative int".formatted(value, position));
    }
    return (int) value;
  }

  public byte[] readBytes() {
    int start = skipBytes(readVarInt());
    return Arrays.copyOfRange(buffer, start, position);
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  /** Reads a presence flag, then the value if it is present. */
  public <T> @Nullable T readOptional(Supplier<T> valueReader) {
    return readBoolean() ? valueReader.get() : null;
  }

  /** Reads a size, then that many elements. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remainingCount = readVarInt(); remainingCount > 0; remainingCount--) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  /** Advances by {@code byteCount} and returns the position of the first skipped byte. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > getRemainingBytes()) {
      throw new FormatException(
          "byteCount=%d at position=%d exceeds length=%d".formatted(byteCount, position, endIndex));
    }
    position += byteCount;
    return position - byteCount;
  }
}
