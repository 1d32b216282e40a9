package dev.ridethrough.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The values of a vector, in the layouts of DuckDB's C API. The driver's accessors parse a text for
 * each wide decimal, and call native code for each text. A decimal must have 128 bits.
 *
 * @param validity a bit for each row that is not NULL; null if no row of a readable vector is
 */
record VectorMemory(ByteBuffer data, @Nullable ByteBuffer validity) {
  /** Of {@code duckdb_hugeint} and of {@code duckdb_string_t}. */
  private static final int WIDE_VALUE_BYTES = 16;

  private static final int MAX_INLINE_TEXT_BYTES = 12;
  private static final int MAX_LONG_DIGITS = 18;
  private static final Fields READABLE = Fields.openFields(DuckDBReadableVector.class);
  private static final Fields WRITABLE = Fields.openFields(DuckDBWritableVector.class);

  @SuppressWarnings("restricted")
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** The private fields of one of the driver's vector classes. */
  private record Fields(Field data, Field validity) {
    static Fields openFields(Class<?> vectorClass) {
      try {
        Fields fields =
            new Fields(
                vectorClass.getDeclaredField("data"), vectorClass.getDeclaredField("validity"));
        fields.data.setAccessible(true);
        fields.validity.setAccessible(true);
        return fields;
      } catch (NoSuchFieldException e) {
        throw new LinkageError("the internals of DuckDB's driver have changed", e);
      }
    }

    VectorMemory readFields(Object vector) {
      try {
        return new VectorMemory((ByteBuffer) data.get(vector), (ByteBuffer) validity.get(vector));
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot access the values of a vector", e);
      }
    }
  }

  static VectorMemory fromReadable(DuckDBReadableVector vector) {
    return READABLE.readFields(vector);
  }

  static VectorMemory fromWritable(DuckDBWritableVector vector) {
    return WRITABLE.readFields(vector);
  }

  /** Copies are equal if their bytes are. A text's bytes may be only its address. */
  VectorMemory copyMemory() {
    return new VectorMemory(copyBuffer(data), validity == null ? null : copyBuffer(validity));
  }

  /** Returns the decimal's digits as a whole number. */
  BigDecimal readUnscaled(int rowIndex) {
    long lowWord = data.getLong(rowIndex * WIDE_VALUE_BYTES);
    long highWord = data.getLong(rowIndex * WIDE_VALUE_BYTES + Long.BYTES);
    return highWord == lowWord >> (Long.SIZE - 1)
        ? BigDecimal.valueOf(lowWord)
        : new BigDecimal(
            new BigInteger(
                ByteBuffer.allocate(WIDE_VALUE_BYTES).putLong(highWord).putLong(lowWord).array()));
  }

  /** Writes the digits of {@code number}, which must be at most 38, and ignores its scale. */
  void writeUnscaled(int rowIndex, BigDecimal number) {
    if (number.precision() <= MAX_LONG_DIGITS) {
      long word =
          (number.scale() == 0 ? number : number.scaleByPowerOfTen(number.scale())).longValue();
      writeWords(rowIndex, word, word >> (Long.SIZE - 1));
    } else {
      BigInteger digits = number.unscaledValue();
      writeWords(rowIndex, digits.longValue(), digits.shiftRight(Long.SIZE).longValue());
    }
  }

  void writeWords(int rowIndex, long lowWord, long highWord) {
    int offset = rowIndex * WIDE_VALUE_BYTES;
    data.putLong(offset, lowWord).putLong(offset + Long.BYTES, highWord);
    ByteBuffer bits = Objects.requireNonNull(validity);
    int wordOffset = rowIndex / Long.SIZE * Long.BYTES;
    bits.putLong(wordOffset, bits.getLong(wordOffset) | 1L << rowIndex);
  }

  /** The row must not be NULL. */
  String readText(int rowIndex) {
    byte[] utf8 = new byte[getTextLength(rowIndex)];
    copyText(rowIndex, utf8, 0);
    return new String(utf8, UTF_8);
  }

  int getTextLength(int rowIndex) {
    return data.getInt(rowIndex * WIDE_VALUE_BYTES);
  }

  void copyText(int rowIndex, byte[] target, int targetIndex) {
    int offset = rowIndex * WIDE_VALUE_BYTES;
    int length = getTextLength(rowIndex);
    if (length <= MAX_INLINE_TEXT_BYTES) {
      data.get(offset + Integer.BYTES, target, targetIndex, length);
    } else {
      long address = data.getLong(offset + Long.BYTES);
      MemorySegment.copy(
          ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, target, targetIndex, length);
    }
  }

  /** Returns true only if the row's wide value equals that of the row before it. */
  boolean repeatsWideValue(int rowIndex) {
    int offset = rowIndex * WIDE_VALUE_BYTES;
    return data.getLong(offset) == data.getLong(offset - WIDE_VALUE_BYTES)
        && data.getLong(offset + Long.BYTES) == data.getLong(offset - Long.BYTES);
  }

  private static ByteBuffer copyBuffer(ByteBuffer buffer) {
    return ByteBuffer.allocate(buffer.capacity()).put(0, buffer, 0, buffer.capacity());
  }
}
