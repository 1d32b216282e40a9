package dev.ridethrough.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.time.LatePosition;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of the rows that one batch has in one pane and one log partition. Rows are
 * grouped by partition. A late block has rows of earlier panes instead; see {@link LateRange}. A
 * column is an index into {@code JobPlan.listLogColumns()}.
 */
public final class Block implements InputRecord {
  /** The block, its series and the headers of its arrays. */
  private static final int VIEW_BYTES = 160;

  /** A {@link PackedColumn} with its {@link PackedLongs}. */
  private static final int COLUMN_VIEW_BYTES = 100;

  private final int byteCount;
  private final List<Column> schema;
  private final int eventTimeIndex;
  private final Series series;
  private final long sequence;
  private final int lateStep;
  private final long blockId;
  private final long paneStartMillis;
  private final long admittedUntilMillis;
  private final int firstPartition;

  /** The first row of each partition from {@link #firstPartition} on, then the row count. */
  private final int[] firstRows;

  private final PackedColumn[] columns;

  /** A block lacks the columns that an update has added for later panes. */
  private int columnCount;

  /** {@code reader} reads {@code bytes}, and is positioned at the label. */
  Block(
      ByteReader reader,
      byte[] bytes,
      int byteCount,
      List<Column> schema,
      int minColumnCount,
      int eventTimeIndex) {

    this.schema = schema;
    this.eventTimeIndex = eventTimeIndex;
    this.byteCount = byteCount;
    series = new Series(reader.readLong(), reader.readLong(), reader.readLong());
    long sequenceField = reader.readLong();
    lateStep = series.isLate() ? (int) (sequenceField >>> Integer.SIZE) : 0;
    sequence = sequenceField - ((long) lateStep << Integer.SIZE);
    blockId = reader.readLong();
    paneStartMillis = reader.readVarLong();
    admittedUntilMillis = Long.MAX_VALUE - reader.readVarLong();
    firstPartition = reader.readVarInt();
    firstRows = readFirstRows(reader);
    columns = new PackedColumn[schema.size()];
    while (columnCount < minColumnCount
        || (columnCount < columns.length
            && reader.getRemainingBytes() > PackedLongs.PADDING_BYTES)) {
      columns[columnCount] =
          PackedColumn.readFrom(reader, bytes, isText(columnCount), getRowCount());
      columnCount++;
    }
    if (reader.getRemainingBytes() != PackedLongs.PADDING_BYTES) {
      throw new FormatException(
          "block has remainingBytes=%d after its columns, expected %d"
              .formatted(reader.getRemainingBytes(), PackedLongs.PADDING_BYTES));
    }
  }

  /** Creates the view of a {@link BlockOverlay}. */
  Block(Block base, List<Column> schema, PackedColumn[] columns) {
    this(base, schema, columns, columns.length, base.firstPartition, base.firstRows);
  }

  private Block(
      Block base,
      List<Column> schema,
      PackedColumn[] columns,
      int columnCount,
      int firstPartition,
      int[] firstRows) {
    this.schema = schema;
    this.columns = columns;
    this.columnCount = columnCount;
    byteCount = base.byteCount;
    eventTimeIndex = base.eventTimeIndex;
    series = base.series;
    sequence = base.sequence;
    lateStep = base.lateStep;
    blockId = base.blockId;
    paneStartMillis = base.paneStartMillis;
    admittedUntilMillis = base.admittedUntilMillis;
    this.firstPartition = firstPartition;
    this.firstRows = firstRows;
  }

  /**
   * Returns a view in which {@code partition} has the rows of {@code [fromPartition, toPartition)}.
   */
  public Block assignRows(int fromPartition, int toPartition, int partition) {
    return sliceRows(getFirstRow(fromPartition), getFirstRow(toPartition), partition);
  }

  /** Returns a view in which {@code partition} has the rows {@code [fromRow, toRow)}. */
  public Block sliceRows(int fromRow, int toRow, int partition) {
    return new Block(this, schema, columns, columnCount, partition, new int[] {fromRow, toRow});
  }

  /**
   * Returns a copy in which {@code partition} has {@code rows}, with only {@code columnIndexes}.
   */
  public Block selectRows(int[] rows, List<Integer> columnIndexes, int partition) {
    PackedColumn[] selected = new PackedColumn[columns.length];
    int[] allRows = IntStream.range(0, rows.length).toArray();
    long[] scratch = new long[rows.length + 1];
    for (int column : columnIndexes) {
      ColumnVector values = new ColumnVector(schema.get(column).type(), rows.length);
      for (int row : rows) {
        if (values.isText() || isNull(column, row)) {
          copyValues(column, row, row + 1, values);
        } else {
          values.appendLong(getLong(column, row));
        }
      }
      ByteWriter writer = new ByteWriter(Long.BYTES * rows.length);
      PackedColumn.writeRows(writer, values, allRows, rows.length, scratch);
      writer.ensureRemaining(PackedLongs.PADDING_BYTES);
      byte[] bytes = writer.getBuffer();
      selected[column] =
          PackedColumn.readFrom(new ByteReader(bytes), bytes, values.isText(), rows.length);
    }
    return new Block(this, schema, selected, columnCount, partition, new int[] {0, rows.length});
  }

  /** Requires a late series. */
  public LatePosition getLatePosition() {
    return new LatePosition(series.startMillis(), lateStep);
  }

  public Series getSeries() {
    return series;
  }

  /** Returns the block's number within its series and log partition. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the ID that this block has in every attempt at its batch, under any label. */
  public long getBlockId() {
    return blockId;
  }

  public long getPaneStartMillis() {
    return paneStartMillis;
  }

  /**
   * Returns {@code Long.MAX_VALUE}, or the inclusive limit on event time if rows after it were left
   * out as future. A later copy with a higher limit holds this copy's rows and more.
   */
  public long getAdmittedUntilMillis() {
    return admittedUntilMillis;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns the row count of all partitions. */
  public int getRowCount() {
    return firstRows[firstRows.length - 1];
  }

  public int getFirstRow(int partition) {
    return firstRows[Math.clamp((long) partition - firstPartition, 0, firstRows.length - 1)];
  }

  /** Returns 0 for a partition of another log partition. */
  public int getRowCount(int partition) {
    return getFirstRow(partition + 1) - getFirstRow(partition);
  }

  public long getLong(int column, int row) {
    return columns[column].values().getValue(row);
  }

  public boolean isNull(int column, int row) {
    PackedLongs nullFlags = columns[column].nullFlags();
    return nullFlags != null && nullFlags.getValue(row) != 0;
  }

  /** Returns null, a String for VARCHAR, or the stored form as a Long. */
  public @Nullable Object getValue(int column, int row) {
    if (isNull(column, row)) {
      return null;
    }
    if (!isText(column)) {
      return getLong(column, row);
    }
    ByteWriter text = new ByteWriter();
    columns[column].copyText(row, row + 1, text);
    return new String(text.getBuffer(), 0, text.getLength(), UTF_8);
  }

  /** Returns a copy, possibly empty, with the rows whose event time exceeds {@code timeMillis}. */
  public Block selectRowsAfter(long timeMillis) {
    int[] partitions = new int[getRowCount()];
    for (int index = 0; index < firstRows.length - 1; index++) {
      for (int row = firstRows[index]; row < firstRows[index + 1]; row++) {
        partitions[row] = firstPartition + index;
      }
    }
    int[] rows =
        IntStream.range(0, getRowCount())
            .filter(row -> getLong(eventTimeIndex, row) > timeMillis)
            .toArray();
    List<ColumnVector> vectors =
        IntStream.range(0, columnCount).mapToObj(this::copyColumn).toList();
    BlockWriter.Part part =
        new BlockWriter.Part(blockId, paneStartMillis, admittedUntilMillis, rows);
    byte[] selection =
        new BlockWriter(vectors, partitions, 0).writeBlocks(List.of(part)).getFirst();
    return (Block)
        new InputRecordCodec(schema.subList(0, columnCount), eventTimeIndex)
            .decodeRecord(selection);
  }

  PackedColumn getPackedColumn(int column) {
    return columns[column];
  }

  /** Returns the columns that this block has. */
  List<Column> getSchema() {
    return schema.subList(0, columnCount);
  }

  public int getColumnCount() {
    return columnCount;
  }

  int getEventTimeIndex() {
    return eventTimeIndex;
  }

  /** Appends the values of the rows {@code [firstRow, endRow)} to {@code target}. */
  void copyValues(int column, int firstRow, int endRow, ColumnVector target) {
    ByteWriter text = new ByteWriter(0);
    if (target.isText() && firstRow < endRow) {
      columns[column].copyText(firstRow, endRow, text);
    }
    for (int row = firstRow, textOffset = 0; row < endRow; row++) {
      if (isNull(column, row)) {
        target.appendNull();
      } else if (target.isText()) {
        int length = columns[column].getTextLength(row);
        target.appendText(text.getBuffer(), textOffset, length);
        textOffset += length;
      } else {
        target.appendLong(getLong(column, row));
      }
    }
  }

  private ColumnVector copyColumn(int column) {
    ColumnVector vector = new ColumnVector(schema.get(column).type(), getRowCount());
    copyValues(column, 0, getRowCount(), vector);
    return vector;
  }

  private boolean isText(int column) {
    return schema.get(column).type().kind() == ColumnType.Kind.VARCHAR;
  }

  private static int[] readFirstRows(ByteReader reader) {
    int partitionCount = reader.readVarInt();
    if (partitionCount > reader.getRemainingBytes()) {
      throw new FormatException("block is too short for partitionCount=" + partitionCount);
    }
    int[] firstRows = new int[partitionCount + 1];
    for (int index = 0; index < partitionCount; index++) {
      long endRow = (long) firstRows[index] + reader.readVarInt();
      if (endRow > Log.MAX_RECORD_BYTES) {
        throw new FormatException(
            "block has rowCount=%d, above the limit of %d".formatted(endRow, Log.MAX_RECORD_BYTES));
      }
      firstRows[index + 1] = (int) endRow;
    }
    return firstRows;
  }

  /** Returns the heap size of this view without its record, which a small block's view exceeds. */
  public long estimateViewBytes() {
    return VIEW_BYTES
        + (long) Integer.BYTES * firstRows.length
        + (long) COLUMN_VIEW_BYTES * columns.length;
  }
}
