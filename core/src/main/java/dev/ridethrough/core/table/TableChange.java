package dev.ridethrough.core.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The encoded {@link TableRecord.Rows} of one change. Any thread may build it.
 *
 * @param recordsByShard for each shard, in the order in which they apply
 */
public record TableChange(int tableIndex, int rowCount, List<List<byte[]>> recordsByShard) {
  /** Rejects the rows that are too large for a log record. */
  public static void rejectOversizedRows(RowBatch rows) {
    List<ColumnVector> columns =
        IntStream.range(0, rows.getColumnCount()).mapToObj(rows::getColumn).toList();
    IntStream.range(0, rows.getRowCount())
        .filter(row -> PlainBlocks.estimateRowBytes(columns, row) > PlainBlocks.MAX_ROW_BYTES)
        .forEach(
            row ->
                rows.rejectRow(
                    row, "its values exceed %d bytes".formatted(PlainBlocks.MAX_ROW_BYTES)));
  }

  /** Returns a change without rows. */
  public static TableChange createEmpty(JobPlan plan, int tableIndex) {
    return new TableChange(
        tableIndex, 0, Collections.nCopies(TableShards.fromPlan(plan).getShardCount(), List.of()));
  }

  /** Returns the start of a change that deletes every key for which it has no later row. */
  public static TableChange encodeReplacement(JobPlan plan, int tableIndex) {
    TableShards shards = TableShards.fromPlan(plan);
    boolean isPartitioned = plan.tables().get(tableIndex).partitioned();
    List<byte[]> marker =
        List.of(TableRecord.Rows.createReplacementMarker(tableIndex).encodeRecord());
    return new TableChange(
        tableIndex,
        0,
        IntStream.range(0, shards.getShardCount())
            .mapToObj(
                shard ->
                    isPartitioned == (shard == shards.getCopiedShard())
                        ? List.<byte[]>of()
                        : marker)
            .toList());
  }

  /** Encodes the deletion of {@code keys}, none of which is NULL. */
  public static TableChange encodeDeletion(JobPlan plan, int tableIndex, ColumnVector keys) {
    TablePlan table = plan.tables().get(tableIndex);
    // All columns share two vectors, so the memory does not grow with the table's width.
    ColumnVector nullTexts = createNulls(ColumnType.Kind.VARCHAR, keys.getRowCount());
    ColumnVector nullLongs = createNulls(ColumnType.Kind.BIGINT, keys.getRowCount());
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      columns.add(column.type().kind() == ColumnType.Kind.VARCHAR ? nullTexts : nullLongs);
    }
    columns.set(table.primaryKeyIndex(), keys);
    return encodeChange(plan, tableIndex, columns, _ -> true);
  }

  /** {@code columns} are the table's. No key is NULL, and a deletion has no other value. */
  public static TableChange encodeChange(
      JobPlan plan, int tableIndex, List<ColumnVector> columns, IntPredicate isDeletion) {
    return encodeChange(plan, tableIndex, columns, isDeletion, _ -> 0);
  }

  /** In a table with valid_from, a deletion does not apply before its {@code deletionMillis}. */
  public static TableChange encodeChange(
      JobPlan plan,
      int tableIndex,
      List<ColumnVector> columns,
      IntPredicate isDeletion,
      IntToLongFunction deletionMillis) {
    TablePlan table = plan.tables().get(tableIndex);
    TableShards shards = TableShards.fromPlan(plan);
    List<ColumnVector> stored = appendStoredColumns(table, columns, isDeletion, deletionMillis);
    int partitionCount = shards.getPartitionCount(table);
    int[] partitions =
        PlainBlocks.computePartitions(columns.get(table.primaryKeyIndex()), partitionCount);
    IntArrayList[] rowsByPartition =
        Stream.generate(IntArrayList::new).limit(partitionCount).toArray(IntArrayList[]::new);
    for (int row = 0; row < partitions.length; row++) {
      rowsByPartition[partitions[row]].add(row);
    }
    List<IntArrayList> rowsByShard =
        Stream.generate(IntArrayList::new).limit(shards.getShardCount()).toList();
    for (int partition = 0; partition < partitionCount; partition++) {
      rowsByShard.get(shards.getShard(table, partition)).addAll(rowsByPartition[partition]);
    }
    List<List<byte[]>> records = new ArrayList<>();
    for (IntArrayList rows : rowsByShard) {
      records.add(
          PlainBlocks.encodeBlocks(stored, partitions, rows.toIntArray()).stream()
              .map(block -> new TableRecord.Rows(tableIndex, null, block).encodeRecord())
              .toList());
    }
    return new TableChange(tableIndex, partitions.length, records);
  }

  private static ColumnVector createNulls(ColumnType.Kind kind, int rowCount) {
    ColumnVector nulls = new ColumnVector(ColumnType.of(kind), rowCount);
    IntStream.range(0, rowCount).forEach(_ -> nulls.appendNull());
    return nulls;
  }

  private static List<ColumnVector> appendStoredColumns(
      TablePlan table,
      List<ColumnVector> columns,
      IntPredicate isDeletion,
      IntToLongFunction deletionMillis) {
    int rowCount = columns.getFirst().getRowCount();
    List<ColumnVector> stored = new ArrayList<>(columns);
    TableShards.listStoredColumns(table).stream()
        .skip(columns.size())
        .forEach(column -> stored.add(new ColumnVector(column.type(), rowCount)));
    Integer validFromIndex = table.validFromIndex();
    for (int row = 0; row < rowCount; row++) {
      boolean deletes = isDeletion.test(row);
      stored
          .get(columns.size())
          .appendLong(
              validFromIndex == null
                  ? 0
                  : Math.max(
                      0,
                      deletes
                          ? deletionMillis.applyAsLong(row)
                          : columns.get(validFromIndex).getLong(row)));
      stored.getLast().appendLong(deletes ? 1 : 0);
    }
    return stored;
  }
}
