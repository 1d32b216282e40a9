package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;

/** One column of a {@link ReadingSchema}. */
record ReadingColumn(String name, Type type, ValueSource values) {
  /** Returns each row's integer, unscaled decimal, or the number in its ID. */
  interface ValueSource {
    /** The array may be longer than the batch, and must not be modified. */
    long[] getValues(ReadingBatch batch);
  }

  /** The source of every INT column, which Arrow takes without a conversion. */
  interface IntSource extends ValueSource {
    int[] getInts(ReadingBatch batch);

    @Override
    default long[] getValues(ReadingBatch batch) {
      return Arrays.stream(getInts(batch), 0, batch.rowCount).asLongStream().toArray();
    }
  }

  sealed interface Type {
    String formatSql();
  }

  enum IntegerType implements Type {
    INT,
    BIGINT,
    TIMESTAMP;

    @Override
    public String formatSql() {
      return name();
    }
  }

  record DecimalType(int precision, int scale) implements Type {
    @Override
    public String formatSql() {
      return "\"DECIMAL(%d, %d)\"".formatted(precision, scale);
    }
  }

  /** A prefix and an unsigned number with leading zeros, in base 10 or as 16 hexadecimal digits. */
  record IdType(String prefix, int digitCount, boolean isHexadecimal) implements Type {
    private static final VarHandle LONGS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    @Override
    public String formatSql() {
      return "VARCHAR";
    }

    int getByteCount() {
      return prefix.length() + digitCount;
    }

    void writeId(long number, byte[] target, int offset) {
      for (int index = 0; index < prefix.length(); index++) {
        target[offset + index] = (byte) prefix.charAt(index);
      }
      if (isHexadecimal) {
        LONGS.set(target, offset + prefix.length(), encodeHexadecimal((int) (number >>> 32)));
        LONGS.set(target, offset + prefix.length() + Long.BYTES, encodeHexadecimal((int) number));
        return;
      }
      long remainder = number;
      for (int index = getByteCount() - 1; index >= prefix.length(); index--) {
        target[offset + index] = (byte) ('0' + remainder % 10);
        remainder /= 10;
      }
    }

    /** Returns the eight lowercase ASCII digits of {@code number}, one in each byte. */
    private static long encodeHexadecimal(int number) {
      long digits = Long.expand(Integer.toUnsignedLong(number), 0x0F0F0F0F0F0F0F0FL);
      long letterFlags = digits + 0x0606060606060606L >>> 4 & 0x0101010101010101L;
      return digits + 0x3030303030303030L + letterFlags * ('a' - '0' - 10);
    }

    String formatId(long number) {
      byte[] bytes = new byte[getByteCount()];
      writeId(number, bytes, 0);
      return new String(bytes, US_ASCII);
    }
  }

  /** Appends the form that CSV and JSON share. */
  void appendText(long value, StringBuilder text) {
    switch (type) {
      case IntegerType _ -> text.append(value);
      case DecimalType decimal -> text.append(BigDecimal.valueOf(value, decimal.scale));
      case IdType id -> text.append('"').append(id.formatId(value)).append('"');
    }
  }
}
