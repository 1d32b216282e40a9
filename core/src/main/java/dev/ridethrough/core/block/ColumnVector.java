package dev.ridethrough.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of one column, appended row by row. Not thread-safe. */
public final class ColumnVector {
  static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PRESIZED_TEXT_BYTES = 1 << 18;

  /** From this size on, the array grows by a quarter, since gateways reserve 12 bytes a value. */
  private static final int MIN_SLOW_GROWTH_ROW_COUNT = 16_384;

  private final ColumnType type;
  private final boolean text;
  private final BitSet nulls = new BitSet();

  /** The value of each row, or for VARCHAR the end of its bytes in {@link #textBytes}. */
  private long[] values;

  /** Holds the values instead of {@link #values}, until another is appended. */
  private @Nullable IntegerView view;

  /** The range of the first {@link #rangeRowCount} rows. */
  private ValueRange range = ValueRange.EMPTY;

  private int rangeRowCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchValues}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  private byte[] textBytes = new byte[0];
  private int rowCount;

  // Bounds on the length of each VARCHAR value. NULL has length 0, and removed rows still count.
  private int minTextLength = Integer.MAX_VALUE;
  private int maxTextLength;

  public ColumnVector(ColumnType type, int initialCapacity) {
    this.type = type;
    this.text = type.kind() == ColumnType.Kind.VARCHAR;
    this.values = new long[initialCapacity];
  }

  /** Takes ownership of {@code values}. */
  static ColumnVector wrapLongs(long[] values) {
    return fromLongs(ColumnType.of(ColumnType.Kind.BIGINT), values, new BitSet());
  }

  public ColumnType getType() {
    return type;
  }

  public boolean isText() {
    return text;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Appends a value of any type except VARCHAR, as {@link ColumnType} stores it. */
  public void appendLong(long value) {
    if (rowCount >= values.length) {
      reserveRows(1);
    }
    values[rowCount++] = value;
  }

  /**
   * Appends {@code count} little-endian signed integers of 4, 8 or 16 bytes, which fit in a long,
   * from the position of {@code source}. An empty vector does not copy them, so the caller must not
   * modify them before {@link #copyView}.
   */
  public void appendIntegers(ByteBuffer source, int valueBytes, int count) {
    Objects.checkFromIndexSize(0, (long) count * valueBytes, source.remaining());
    IntegerView added = new IntegerView(source.slice().order(ByteOrder.LITTLE_ENDIAN), valueBytes);
    if (rowCount == 0) {
      view = added;
      values = new long[0];
    } else {
      reserveRows(count);
      added.copyValues(0, count, values, rowCount);
    }
    rowCount += count;
  }

  /** Appends the rows {@code [fromRow, toRow)} of a vector of the same type. */
  void appendRows(ColumnVector source, int fromRow, int toRow) {
    int firstRow = rowCount;
    if (text) {
      int[] offsets = new int[toRow - fromRow + 1];
      Arrays.setAll(offsets, index -> source.getTextOffset(fromRow + index));
      appendTexts(ByteBuffer.wrap(source.textBytes), offsets);
    } else {
      source.copyView();
      reserveRows(toRow - fromRow);
      System.arraycopy(source.values, fromRow, values, rowCount, toRow - fromRow);
      rowCount += toRow - fromRow;
    }
    source.nulls.get(fromRow, toRow).stream().forEach(index -> nulls.set(firstRow + index));
  }

  /** Returns a vector of stored values, which takes ownership of {@code values}. */
  public static ColumnVector fromLongs(ColumnType type, long[] values, BitSet nullRows) {
    ColumnVector vector = new ColumnVector(type, 0);
    vector.values = values;
    vector.rowCount = values.length;
    vector.nulls.or(nullRows);
    nullRows.stream().forEach(row -> values[row] = 0);
    return vector;
  }

  /** Returns {@link #getLong} of at least every row. The array must not be modified. */
  public long[] readLongs() {
    if (view == null) {
      return values;
    }
    long[] copy = new long[rowCount];
    view.copyValues(0, rowCount, copy, 0);
    return copy;
  }

  /** The set must not be modified. */
  public BitSet getNullRows() {
    return nulls;
  }

  /** Ends any use of the memory that was passed to {@link #appendIntegers}. */
  void copyView() {
    reserveRows(0);
  }

  /** Makes room for {@code addedCount} more rows. */
  public void reserveRows(int addedCount) {

    if (addedCount > values.length - rowCount) {
      int spareCount = rowCount < MIN_SLOW_GROWTH_ROW_COUNT ? rowCount + 16 : rowCount / 4;
      values = Arrays.copyOf(values, rowCount + Math.max(addedCount, spareCount));
    }
    if (view != null) {
      view.copyValues(0, rowCount, values, 0);
      view = null;
    }
  }

  /** Appends a VARCHAR value. The caller guarantees that the bytes are valid UTF-8. */
  public void appendText(byte[] source, int offset, int byteCount) {
    int start = getTextOffset(rowCount);
    if (byteCount > textBytes.length - TextPattern.MAX_TEXT_BYTES - start) {
      reserveText(
          byteCount, (int) Math.min((long) values.length * byteCount, MAX_PRESIZED_TEXT_BYTES));
    }
    System.arraycopy(source, offset, textBytes, start, byteCount);
    appendLong(start + byteCount);
    recordTextLength(byteCount);
  }

  /** Appends adjacent VARCHAR values: value {@code i} is {@code [offsets[i], offsets[i + 1])}. */
  public void appendTexts(ByteBuffer source, int[] offsets) {
    int count = offsets.length - 1;
    int byteCount = offsets[count] - offsets[0];
    int start = reserveText(byteCount, 0);
    source.get(offsets[0], textBytes, start, byteCount);
    int shift = start - offsets[0];
    reserveRows(count);
    for (int index = 0; index < count; index++) {
      values[rowCount + index] = offsets[index + 1] + shift;
    }
    int minLength = minTextLength;
    int maxLength = maxTextLength;
    for (int index = 0; index < count; index++) {
      int length = offsets[index + 1] - offsets[index];
      minLength = Math.min(minLength, length);
      maxLength = Math.max(maxLength, length);
    }
    minTextLength = minLength;
    maxTextLength = maxLength;
    rowCount += count;
  }

  private void recordTextLength(int length) {
    minTextLength = Math.min(minTextLength, length);
    maxTextLength = Math.max(maxTextLength, length);
  }

  /** Makes room for bytes after the last row's, and returns their index in {@link #textBytes}. */
  private int reserveText(int byteCount, int expectedBytes) {
    int start = getTextOffset(rowCount);
    int end = Math.addExact(start, byteCount);
    // A pattern reads whole words from the start of the last string.
    if (end > textBytes.length - TextPattern.MAX_TEXT_BYTES) {
      int capacity = Math.max(end + start / 2, expectedBytes) + TextPattern.MAX_TEXT_BYTES;
      textBytes = Arrays.copyOf(textBytes, capacity);
    }
    return start;
  }

  public void appendNull() {
    nulls.set(rowCount);
    appendLong(text ? getTextOffset(rowCount) : 0);
    recordTextLength(0);
  }

  /** Appends null, a String, a Boolean, a BigDecimal, or a Long or Integer in stored form. */
  public void appendValue(@Nullable Object value) {
    switch (value) {
      case null -> appendNull();
      case String string when text -> {
        byte[] bytes = string.getBytes(UTF_8);
        appendText(bytes, 0, bytes.length);
      }
      case Boolean flag when !text -> appendLong(flag ? 1 : 0);
      case BigDecimal decimal when !text ->
          appendLong(
              type.kind() == ColumnType.Kind.DOUBLE
                  ? ColumnType.encodeDouble(decimal.doubleValue())
                  : decimal.movePointRight(type.scale()).longValueExact());
      case Number number when !text -> appendLong(number.longValue());
      default ->
          throw new IllegalArgumentException("value=%s is not of type=%s".formatted(value, type));
    }
  }

  /** Removes the rows at and after {@code newRowCount}, if there are any. */
  public void truncateRows(int newRowCount) {
    if (newRowCount < rowCount) {
      nulls.clear(newRowCount, rowCount);
      rowCount = newRowCount;
      range = ValueRange.EMPTY;
      rangeRowCount = 0;
    }
  }

  public boolean hasNulls() {
    return !nulls.isEmpty();
  }

  public boolean isNull(int row) {
    return nulls.get(row);
  }

  /** Returns the stored form of a value that is not VARCHAR, or 0 for NULL. */
  public long getLong(int row) {
    return view == null ? values[row] : view.getValue(row);
  }

  /** Returns the range of {@link #getLong} over the rows from {@code firstRow} on. */
  public ValueRange computeRange(int firstRow) {
    if (firstRow > 0) {
      return scanRange(firstRow);
    }
    if (rangeRowCount != rowCount) {
      range = scanRange(0);
      rangeRowCount = rowCount;
    }
    return range;
  }

  private ValueRange scanRange(int firstRow) {
    return view == null
        ? ValueRange.fromValues(values, firstRow, rowCount)
        : view.computeRange(firstRow, rowCount);
  }

  /** Reads the values in order, which fills the cache much faster than a gather would. */
  void prefetchValues() {
    long sum = view == null ? 0 : view.loadCacheLines(rowCount);
    for (int row = 0; view == null && row < rowCount; row += CACHE_LINE_BYTES / Long.BYTES) {
      sum += values[row];
    }
    prefetchChecksum = sum;
  }

  /** Stores {@link #getLong} of {@code count} rows from {@code firstRow} on in {@code target}. */
  void copyLongs(int firstRow, int count, long[] target) {
    if (view != null) {
      view.copyValues(firstRow, count, target, 0);
    } else {
      System.arraycopy(values, firstRow, target, 0, count);
    }
  }

  /** Stores {@link #getLong} of {@code rows[0..count)} in {@code target}. */
  void gatherLongs(int[] rows, int count, long[] target) {
    if (view != null) {
      view.gatherValues(rows, count, target);
      return;
    }
    long[] source = values;
    for (int index = 0; index < count; index++) {
      target[index] = source[rows[index]];
    }
  }

  /** Returns the array that holds every VARCHAR value. It must not be modified. */
  public byte[] getTextBytes() {
    return textBytes;
  }

  public int getTextOffset(int row) {
    return row == 0 ? 0 : (int) values[row - 1];
  }

  public int getTextLength(int row) {
    return (int) values[row] - getTextOffset(row);
  }

  /** Returns an upper bound on {@link #getTextLength}. */
  public int getMaxTextLength() {
    return maxTextLength;
  }

  /**
   * Returns true only if every VARCHAR value has {@link #getMaxTextLength} bytes, as IDs often do.
   */
  boolean hasUniformTextLength() {
    return minTextLength == maxTextLength;
  }

  /** Returns null, a String for VARCHAR, or the stored form as a Long. */
  public @Nullable Object getValue(int row) {
    if (isNull(row)) {
      return null;
    }
    return text
        ? new String(textBytes, getTextOffset(row), getTextLength(row), UTF_8)
        : getLong(row);
  }
}
