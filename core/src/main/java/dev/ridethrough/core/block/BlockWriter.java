package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serializes rows of some columns as the blocks that {@link Block} reads. */
final class BlockWriter {
  /** The content of one block. {@code rows} are sorted by partition. */
  record Part(long blockId, long paneStartMillis, long admittedUntilMillis, int[] rows) {}

  /** {@code vectors} are the lengths, unless all are equal, and the lanes. */
  private record Compressed(TextPattern pattern, List<ColumnVector> vectors) {}

  private static final int ESTIMATED_VALUE_BYTES = 3;
  private static final int MIN_PATTERN_ROW_COUNT = 32;

  private final List<ColumnVector> columns;
  private final int[] partitions;

  /** Fills the padding at the end of a block. */
  private final int planVersion;

  private int estimatedRowBytes;

  private final @Nullable Compressed[] patterns;

  // These are reused by each call.
  private final List<ByteWriter> writers = new ArrayList<>();
  private long[] scratch = new long[0];

  /** {@code partitions} holds the partition of each row of {@code columns}. */
  BlockWriter(List<ColumnVector> columns, int[] partitions, int planVersion) {
    this.columns = columns;
    this.planVersion = planVersion;
    this.partitions = partitions;
    patterns = new Compressed[columns.size()];
    estimatedRowBytes = estimateRowBytes();
  }

  /** Lets later blocks store text with a {@link TextPattern}. */
  void findTextPatterns() {
    for (int index = 0; index < patterns.length; index++) {
      ColumnVector column = columns.get(index);
      if (column.isText()
          && column.getRowCount() >= MIN_PATTERN_ROW_COUNT
          && TextPattern.fromColumn(column) instanceof TextPattern pattern
          && pattern.computeMaxBytes(column.getRowCount(), true)
              < column.getTextOffset(column.getRowCount())) {
        List<ColumnVector> vectors = new ArrayList<>(pattern.compressColumn(column));
        if (!column.hasUniformTextLength()) {
          long[] lengths = new long[column.getRowCount()];
          Arrays.setAll(lengths, column::getTextLength);
          vectors.addFirst(ColumnVector.wrapLongs(lengths));
        }
        patterns[index] = new Compressed(pattern, vectors);
      }
    }
    estimatedRowBytes = estimateRowBytes();
  }

  /**
   * Returns an upper bound on the bytes of a block that are not rows. It decides where blocks are
   * split, and hence their IDs, so it is part of the stored format.
   */
  static int computeMaxHeaderBytes(int columnCount, int partitionCount) {
    return 64 + 48 * columnCount + 3 * partitionCount;
  }

  /**
   * Returns one block for each part. It writes one column of all parts before the next, so that the
   * column stays in the processor's cache.
   */
  List<byte[]> writeBlocks(List<Part> parts) {
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      int rowCapacity = part.rows.length + part.rows.length / 8 + 1;
      if (index == writers.size()) {
        writers.add(new ByteWriter(128 + estimatedRowBytes * rowCapacity));
      }
      scratch = scratch.length > part.rows.length ? scratch : new long[rowCapacity];
      writeHeader(writers.get(index), part);
    }
    for (int column = 0; column < columns.size(); column++) {
      writeColumn(parts, columns.get(column), patterns[column]);
    }
    List<byte[]> blocks = new ArrayList<>(parts.size());
    for (int index = 0; index < parts.size(); index++) {
      blocks.add(InputRecordCodec.finishRecord(writers.get(index).writeLong(planVersion)));
    }
    return blocks;
  }

  private void writeColumn(List<Part> parts, ColumnVector column, @Nullable Compressed compressed) {
    boolean isPlainIntegers = !column.isText() && !column.hasNulls();
    BitSet startedParts = new BitSet();
    for (int index = 0; index < parts.size(); index++) {
      ByteWriter writer = writers.get(index);
      int[] rows = parts.get(index).rows;
      if (isPlainIntegers) {
        PackedColumn.startIntegers(writer);
        startedParts.set(index);
      } else if (compressed != null && PatternText.isSmaller(compressed.pattern, column, rows)) {
        InputRecordCodec.markPatternBlock(writer);
        PackedColumn.startPatternText(writer, compressed.pattern, column, rows, scratch);
        startedParts.set(index);
        if (column.hasUniformTextLength()) {
          PackedLongs.writeValues(writer, new long[] {column.getMaxTextLength()}, 1);
        }
      } else {
        PackedColumn.writeRows(writer, column, rows, rows.length, scratch);
      }
    }
    if (isPlainIntegers) {
      writeIntegers(parts, startedParts, column);
    } else if (compressed != null && !startedParts.isEmpty()) {
      compressed.vectors.forEach(vector -> writeIntegers(parts, startedParts, vector));
    }
  }

  private void writeIntegers(List<Part> parts, BitSet selectedParts, ColumnVector values) {
    // Parts that cover only a few of the rows would not repay it.
    if (parts.size() > 1 && 4L * parts.size() * parts.getFirst().rows.length > partitions.length) {
      values.prefetchValues();
    }
    for (int index = 0; index < parts.size(); index++) {
      if (selectedParts.get(index)) {
        int[] rows = parts.get(index).rows;
        values.gatherLongs(rows, rows.length, scratch);
        PackedLongs.writeValues(writers.get(index), scratch, rows.length);
      }
    }
  }

  private void writeHeader(ByteWriter writer, Part part) {
    InputRecordCodec.startBlock(writer);
    writer.writeLong(part.blockId).writeVarLong(part.paneStartMillis);
    writer.writeVarLong(Long.MAX_VALUE - part.admittedUntilMillis);
    writePartitionRowCounts(writer, part.rows, part.rows.length);
  }

  private int estimateRowBytes() {
    int byteCount = 0;
    for (int index = 0; index < patterns.length; index++) {
      ColumnVector column = columns.get(index);
      int rowCount = column.getRowCount();
      long textBytes = column.isText() ? column.getTextOffset(rowCount) : 0;
      if (patterns[index] instanceof Compressed compressed) {
        textBytes = Math.min(textBytes, compressed.pattern.computeMaxBytes(rowCount, true));
      }
      byteCount += ESTIMATED_VALUE_BYTES + (int) Math.min(textBytes / (rowCount + 1), 64);
    }
    return byteCount;
  }

  private void writePartitionRowCounts(ByteWriter writer, int[] rows, int rowCount) {
    int firstPartition = rowCount == 0 ? 0 : partitions[rows[0]];
    int endPartition = rowCount == 0 ? 0 : partitions[rows[rowCount - 1]] + 1;
    writer.writeVarLong(firstPartition).writeVarLong(endPartition - firstPartition);
    int index = 0;
    for (int partition = firstPartition; partition < endPartition; partition++) {
      int firstIndex = index;
      index = RowOrder.findPartitionEnd(rows, partitions, index, rowCount, partition + 1);
      writer.writeVarLong(index - firstIndex);
    }
  }
}
