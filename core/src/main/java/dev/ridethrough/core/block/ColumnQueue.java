package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.List;

/**
 * Copies of slices of one column of blocks, still packed, so that rows can wait at a fraction of
 * their unpacked size and without keeping the blocks alive. Slices and rows are numbered from 0 in
 * the order of appending. Only strings with a {@link TextPattern} are unpacked at once.
 */
public final class ColumnQueue {
  /** The bytes that may be read after the end of a value in {@link #getTextBytes}. */
  public static final int TEXT_PADDING_BYTES = 64;

  /** A header has a slice's base value, then its bit position, row count and bit width. */
  private static final int HEADER_LENGTH = 2;

  private static final int POSITION_SHIFT = 32;
  private static final int ROW_COUNT_SHIFT = 8;
  private static final int WIDTH_MASK = (1 << ROW_COUNT_SHIFT) - 1;

  private final int column;
  private final boolean text;
  private final ByteWriter packedValues = new ByteWriter();
  private final BitSet nullRows = new BitSet();
  private long[] headers = LongArrays.EMPTY_ARRAY;
  private int sliceCount;
  private int rowCount;

  /** For VARCHAR, a packed value is the end of the row's bytes less the slice's minimum lengths. */
  private final ByteWriter textBytes = new ByteWriter();

  private final IntArrayList minTextLengths = new IntArrayList();
  private final IntArrayList textOffsets = new IntArrayList();

  /** {@code column} is an index into {@code schema}. */
  public ColumnQueue(List<Column> schema, int column) {
    this.column = column;
    text = schema.get(column).type().kind() == ColumnType.Kind.VARCHAR;
  }

  public void appendSlice(Block block, int firstRow, int count) {
    PackedColumn source = block.getPackedColumn(column);
    if (source.patternText() instanceof PatternText patternText) {
      appendPatternText(patternText, firstRow, count);
    } else if (text) {
      long displacement = textBytes.getLength() - source.values().getValue(firstRow);
      appendValues(source.values(), firstRow + 1, count, displacement);
      textOffsets.add(textBytes.getLength());
      minTextLengths.add(source.minTextLength());
      source.copyText(firstRow, firstRow + count, textBytes);
    } else {
      appendValues(source.values(), firstRow, count, 0);
    }
    if (text) {
      textBytes.ensureRemaining(TEXT_PADDING_BYTES);
    }
    if (source.nullFlags() != null) {
      for (int index = 0; index < count; index++) {
        nullRows.set(rowCount + index, block.isNull(column, firstRow + index));
      }
    }
    rowCount += count;
  }

  /**
   * Unpacks the slices {@code [fromSlice, toSlice)} to the start of {@code target}. The value of a
   * NULL row is unspecified. For VARCHAR it is the end of the row in {@link #getTextBytes}.
   */
  public void readValues(int fromSlice, int toSlice, long[] target) {
    int targetRow = 0;
    for (int slice = fromSlice; slice < toSlice; slice++) {
      long header = headers[HEADER_LENGTH * slice + 1];
      int count = getRowCount(slice);
      while (slice + 1 < toSlice && continuesIntoNextSlice(slice)) {
        count += getRowCount(++slice);
      }
      int bitPosition = (int) (header >>> POSITION_SHIFT);
      new PackedLongs(
              packedValues.getBuffer(),
              bitPosition / Byte.SIZE,
              headers[HEADER_LENGTH * slice],
              (int) header & WIDTH_MASK)
          .unpackValues(bitPosition % Byte.SIZE, target, targetRow, targetRow + count);
      if (text) {
        addLengths(target, targetRow, count, minTextLengths.getInt(slice));
      }
      targetRow += count;
    }
  }

  /** Returns the first NULL row in {@code [fromRow, toRow)}, or {@code toRow}. */
  public int findNullRow(int fromRow, int toRow) {
    int row = nullRows.nextSetBit(fromRow);
    return row < 0 ? toRow : Math.min(row, toRow);
  }

  /**
   * Returns the array that holds the VARCHAR values adjacently, and their padding. It must not be
   * modified.
   */
  public byte[] getTextBytes() {
    return textBytes.getBuffer();
  }

  /** Returns the index in {@link #getTextBytes} of a slice's first value. */
  public int getTextOffset(int slice) {
    return textOffsets.getInt(slice);
  }

  public void clearSlices() {
    packedValues.clearBytes();
    textBytes.clearBytes();
    minTextLengths.clear();
    textOffsets.clear();
    nullRows.clear();
    sliceCount = 0;
    rowCount = 0;
  }

  public int getByteCount() {
    return packedValues.getLength()
        + textBytes.getLength()
        + Long.BYTES * HEADER_LENGTH * sliceCount;
  }

  public long getRetainedBytes() {
    return ArrayFootprint.computeBytes(packedValues.getBuffer())
        + ArrayFootprint.computeBytes(textBytes.getBuffer())
        + ArrayFootprint.computeBytes(headers);
  }

  private int getRowCount(int slice) {
    return (int) headers[HEADER_LENGTH * slice + 1] >>> ROW_COUNT_SHIFT;
  }

  /** Slices of whole bytes are adjacent, so those with one base and width unpack as one. */
  private boolean continuesIntoNextSlice(int slice) {
    int start = HEADER_LENGTH * slice;
    int width = (int) headers[start + 1] & WIDTH_MASK;
    return !text
        && width % Byte.SIZE == 0
        && width == ((int) headers[start + HEADER_LENGTH + 1] & WIDTH_MASK)
        && headers[start] == headers[start + HEADER_LENGTH];
  }

  private void appendPatternText(PatternText source, int firstRow, int count) {
    PackedLongs lengths = source.lengths();
    textOffsets.add(textBytes.getLength());
    if (lengths.bitWidth() == 0 || count == 0) {
      appendValues(lengths, firstRow, count, textBytes.getLength() - lengths.base());
      minTextLengths.add((int) lengths.base());
      source.expandRows(firstRow, count, textBytes, null);
      return;
    }
    long[] ends = new long[count];
    source.expandRows(firstRow, count, textBytes, ends);
    ByteWriter packedEnds = new ByteWriter(PackedLongs.MAX_HEADER_BYTES + Integer.BYTES * count);
    PackedLongs.writeValues(packedEnds, ends, count);
    byte[] bytes = packedEnds.getBuffer();
    appendValues(PackedLongs.readFrom(new ByteReader(bytes), bytes, count), 0, count, 0);
    minTextLengths.add(0);
  }

  private void appendValues(PackedLongs source, int firstIndex, int count, long addend) {
    int firstBit = firstIndex * source.bitWidth();
    int skippedBitCount = firstBit % Byte.SIZE;
    long bitPosition = (long) Byte.SIZE * packedValues.getLength() + skippedBitCount;
    int byteCount = Math.ceilDiv(skippedBitCount + count * source.bitWidth(), Byte.SIZE);
    packedValues.ensureRemaining(byteCount + PackedLongs.PADDING_BYTES);
    packedValues.writeRawBytes(source.bytes(), source.offset() + firstBit / Byte.SIZE, byteCount);
    headers = LongArrays.grow(headers, HEADER_LENGTH * (sliceCount + 1));
    headers[HEADER_LENGTH * sliceCount] = source.base() + addend;
    headers[HEADER_LENGTH * sliceCount++ + 1] =
        bitPosition << POSITION_SHIFT | (long) count << ROW_COUNT_SHIFT | source.bitWidth();
  }

  private static void addLengths(long[] ends, int firstRow, int count, int length) {
    for (int index = 0; index < count; index++) {
      ends[firstRow + index] += (index + 1L) * length;
    }
  }
}
