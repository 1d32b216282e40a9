package dev.ridethrough.core.block;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.PaneLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects one partition's rows from late blocks, each of which has a few rows of many panes, and
 * regroups them as one block for each pane.
 */
public final class LateRowBuffer {
  private final List<Column> schema;
  private final int eventTimeIndex;
  private final int partition;
  private final List<ColumnVector> columns;

  /** Creates an empty buffer for blocks with the columns of {@code firstBlock}. */
  public LateRowBuffer(Block firstBlock, int partition) {
    this.partition = partition;
    schema = firstBlock.getSchema();
    eventTimeIndex = firstBlock.getEventTimeIndex();
    columns = schema.stream().map(column -> new ColumnVector(column.type(), 0)).toList();
  }

  public void addRows(Block block) {
    int firstRow = block.getFirstRow(partition);
    int endRow = block.getFirstRow(partition + 1);
    for (int column = 0; column < columns.size(); column++) {
      block.copyValues(column, firstRow, endRow, columns.get(column));
    }
  }

  public int getRowCount() {
    return columns.get(eventTimeIndex).getRowCount();
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (ColumnVector column : columns) {
      byteCount += (long) Long.BYTES * column.getRowCount() + column.getTextBytes().length;
    }
    return byteCount;
  }

  /** Returns one unlabeled block for each pane that has rows. */
  public List<Block> createBlocks(PaneLayout panes) {
    SortedMap<Long, IntArrayList> rowsByPane = new TreeMap<>();
    ColumnVector eventTimes = columns.get(eventTimeIndex);
    for (int row = 0; row < getRowCount(); row++) {
      rowsByPane
          .computeIfAbsent(panes.getPaneStart(eventTimes.getLong(row)), _ -> new IntArrayList())
          .add(row);
    }
    List<BlockWriter.Part> parts = new ArrayList<>();
    rowsByPane.forEach(
        (startMillis, rows) ->
            parts.add(new BlockWriter.Part(0, startMillis, Long.MAX_VALUE, rows.toIntArray())));
    int[] partitions = new int[getRowCount()];
    Arrays.fill(partitions, partition);
    InputRecordCodec codec = new InputRecordCodec(schema, eventTimeIndex);
    return new BlockWriter(columns, partitions, 0)
        .writeBlocks(parts).stream().map(bytes -> (Block) codec.decodeRecord(bytes)).toList();
  }
}
