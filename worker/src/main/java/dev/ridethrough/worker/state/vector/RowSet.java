package dev.ridethrough.worker.state.vector;

import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.array.Prefetcher;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keys stored by column. The rows of a <em>grouped</em> set are member keys, and each also has the
 * ID of its group, which is a row of another set.
 */
public final class RowSet {
  private final List<ColumnType> types;
  private final ValueVector[] columns;
  private final boolean grouped;
  private int[] groupIds = IntArrays.EMPTY_ARRAY;
  private int rowCount;

  public RowSet(List<ColumnType> types, boolean grouped) {
    this.types = types;
    this.grouped = grouped;
    columns = new ValueVector[types.size()];
    Arrays.setAll(columns, index -> ValueVector.createVector(types.get(index)));
  }

  public int getRowCount() {
    return rowCount;
  }

  public ValueVector getColumn(int index) {
    return columns[index];
  }

  /** Returns the backing array, which the caller may modify. */
  public int[] getGroupIds() {
    return groupIds;
  }

  /** Replaces each group ID {@code id} with {@code newIds[id]}. */
  public void translateGroupIds(int[] newIds) {
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = newIds[groupIds[row]];
    }
  }

  /** Replaces the rows with those of a batch, and returns this set. Group IDs are unspecified. */
  public RowSet loadRows(ColumnQueue[] queues, QueuedRows batch) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].loadRows(queues[index], batch);
    }
    rowCount = 0;
    addRowCount(batch.rowCount);
    return this;
  }

  void appendRow(RowSet source, int sourceRow) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRow(source.columns[index], sourceRow, rowCount);
    }
    addRowCount(1);
    if (grouped) {
      groupIds[rowCount - 1] = source.groupIds[sourceRow];
    }
  }

  public void appendRows(RowSet source) {
    appendRange(source, 0, source.rowCount);
  }

  /**
   * Makes room for {@code count} rows in all.
   *
   * @param maxAddedTextBytes is reserved for the further rows if exactly one column has text
   */
  public void reserveRows(int count, long maxAddedTextBytes) {
    for (ValueVector column : columns) {
      column.reserveValues(count);
    }
    List<ValueVector> textColumns =
        Arrays.stream(columns).filter(TextVector.class::isInstance).toList();
    if (textColumns.size() == 1) {
      ((TextVector) textColumns.getFirst()).reserveBytes(rowCount, maxAddedTextBytes);
    }
    if (grouped) {
      groupIds = Capacity.ensureLength(groupIds, count);
    }
  }

  /** Removes the rows from {@code count} on. */
  void truncateRows(int count) {
    for (ValueVector column : columns) {
      column.clearNulls(count, rowCount);
    }
    rowCount = count;
  }

  /** Returns a copy of the given rows. */
  public RowSet selectRows(int[] rows) {
    RowSet selection = new RowSet(types, grouped);
    selection.appendRows(this, rows);
    return selection;
  }

  /** Returns a copy of the rows in {@code [fromRow, toRow)}. */
  public RowSet selectRange(int fromRow, int toRow) {
    RowSet selection = new RowSet(types, grouped);
    selection.appendRange(this, fromRow, toRow - fromRow);
    return selection;
  }

  /**
   * Stores the hash of each row from {@code firstRow} on in {@code hashes[0..count)}. The group ID
   * is added last, times an odd number: if two rows have equal columns and their hashes have equal
   * low {@code n} bits, so do their group IDs.
   */
  void computeHashes(int firstRow, int count, int[] hashes) {
    if (columns.length > 0 && columns[0] instanceof LongVector numbers) {
      numbers.storeHashes(firstRow, count, hashes);
    } else {
      Arrays.fill(hashes, 0, count, 0);
    }
    for (int index = 0; index < columns.length; index++) {
      if (index > 0 || columns[index] instanceof TextVector) {
        columns[index].mixHashes(firstRow, count, hashes);
      }
    }
    if (grouped) {
      // The compiler vectorizes the loop only if both arrays have the same index.
      int[] groups =
          firstRow == 0 ? groupIds : Arrays.copyOfRange(groupIds, firstRow, firstRow + count);
      for (int index = 0; index < count; index++) {
        hashes[index] += groups[index] * 0x9E3779B9;
      }
    }
  }

  /** Returns each row's shard, which depends only on its columns, and so is the same everywhere. */
  public int[] assignShards(int shardCount) {
    int[] shards = new int[rowCount];
    for (ValueVector column : columns) {
      column.mixHashes(0, rowCount, shards);
    }
    // A further mix keeps the rows of one shard from sharing the bits that a hash index uses.
    for (int row = 0; row < rowCount; row++) {
      shards[row] =
          (int) (Integer.toUnsignedLong(HashCommon.murmurHash3(shards[row])) * shardCount >>> 32);
    }
    return shards;
  }

  /** Sets {@code ids[row]} to {@link KeyTable#ABSENT} unless that row has the probe's columns. */
  void rejectDifferentColumns(RowSet probes, int[] ids) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].rejectDifferentRows(probes.columns[index], probes.rowCount, ids);
    }
  }

  /** Sets {@code ids[row]} to {@link KeyTable#ABSENT} unless that row has the probe's group. */
  void rejectDifferentGroups(RowSet probes, int[] ids) {
    for (int row = 0; grouped && row < probes.rowCount; row++) {
      if (ids[row] != KeyTable.ABSENT && groupIds[ids[row]] != probes.groupIds[row]) {
        ids[row] = KeyTable.ABSENT;
      }
    }
  }

  /** Returns a number with the highest bit of the group IDs from {@code firstRow} on. */
  int mergeGroupIdBits(int firstRow) {
    int bits = 0;
    if (grouped) {
      for (int row = firstRow; row < rowCount; row++) {
        // The shift changes no highest bit, and makes the compiler vectorize the reduction.
        bits |= groupIds[row] | groupIds[row] >>> 1;
      }
    }
    return bits;
  }

  boolean equalsRow(int row, RowSet other, int otherRow) {
    return (!grouped || groupIds[row] == other.groupIds[otherRow])
        && compareRows(row, other, otherRow) == 0;
  }

  /** Compares the columns in order, and ignores the group ID. */
  public int compareRows(int row, RowSet other, int otherRow) {
    int order = 0;
    for (int index = 0; order == 0 && index < columns.length; index++) {
      order = columns[index].compareRows(row, other.columns[index], otherRow);
    }
    return order;
  }

  /** The rows must be distinct. */
  public void writeRows(ByteWriter writer) {
    writer.writeVarLong(rowCount);
    for (ValueVector column : columns) {
      column.writeRows(writer, rowCount);
    }
    if (grouped) {
      PackedChunks.writeInts(writer, groupIds, rowCount);
    }
  }

  /** Fills this empty set and returns it. Group IDs must be below {@code groupCount}. */
  public RowSet readRows(ByteReader reader, int groupCount) {
    // Distinct rows take at least one bit each, which bounds the allocation for malformed input.
    long maxRowCount = Math.min((long) Byte.SIZE * reader.getRemainingBytes(), 1 << 30);
    rowCount = IntegerCodec.checkRange(reader.readVarLong(), (int) maxRowCount + 1);
    for (ValueVector column : columns) {
      column.readRows(reader, rowCount);
    }
    if (grouped) {
      groupIds = IntegerCodec.narrowValues(PackedChunks.readLongs(reader, rowCount), groupCount);
    }
    return this;
  }

  public void prefetchColumns(Prefetcher prefetcher) {
    for (ValueVector column : columns) {
      column.prefetchValues(prefetcher, rowCount);
    }
  }

  /** Returns the values if a row is one number and none is NULL, and otherwise null. */
  long @Nullable [] getPlainValues() {
    return !grouped
            && columns.length == 1
            && columns[0] instanceof LongVector vector
            && !vector.hasNulls()
        ? vector.getValues()
        : null;
  }

  /** Returns, by column, the UTF-8 length of {@code rows}, which may repeat; 0 for a number. */
  public LongStream countTextBytes(int[] rows) {
    return Arrays.stream(columns)
        .mapToLong(
            column ->
                column instanceof TextVector text
                    ? Arrays.stream(rows).mapToLong(text::getLength).sum()
                    : 0);
  }

  public long getRetainedBytes() {
    return ArrayFootprint.computeBytes(groupIds)
        + Arrays.stream(columns).mapToLong(ValueVector::getRetainedBytes).sum();
  }

  private void appendRows(RowSet source, int[] sourceRows) {
    int firstRow = rowCount;
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRows(source.columns[index], sourceRows, firstRow);
    }
    addRowCount(sourceRows.length);
    for (int index = 0; grouped && index < sourceRows.length; index++) {
      groupIds[firstRow + index] = source.groupIds[sourceRows[index]];
    }
  }

  private void appendRange(RowSet source, int sourceRow, int count) {
    int firstRow = rowCount;
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRange(source.columns[index], sourceRow, count, firstRow);
    }
    addRowCount(count);
    if (grouped) {
      System.arraycopy(source.groupIds, sourceRow, groupIds, firstRow, count);
    }
  }

  private void addRowCount(int count) {
    rowCount += count;
    if (grouped && groupIds.length < rowCount) {
      groupIds = Capacity.ensureLength(groupIds, rowCount);
    }
  }
}
