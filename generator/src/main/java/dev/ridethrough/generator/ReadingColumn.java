package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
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

  /** A prefix and an unsigned number with leading zeros, in base 10 or 16. */
  record IdType(String prefix, int digitCount, boolean isHexadecimal) implements Type {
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
      long remainder = number;
      for (int index = getByteCount() - 1; index >= prefix.length(); index--) {
        int digit = (int) (isHexadecimal ? remainder & 15 : remainder % 10);
        target[offset + index] = (byte) "0123456789abcdef".charAt(digit);
        remainder = isHexadecimal ? remainder >>> 4 : remainder / 10;
      }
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
