package dev.ridethrough.core.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Which shard holds which rows, and in which columns; see {@link TableRecord}. */
public record TableShards(PartitionLayout layout) {
  /** The partition of all rows of a copied table. */
  public static final int COPIED_PARTITION = 0;

  /** An update multiplies no table's partitions, so several of a job's may share one. */
  public static TableShards fromPlan(JobPlan plan) {
    return new TableShards(plan.findSubmittedLayout());
  }

  /**
   * Returns the table's columns, then the event time before which a row does not apply, and then
   * whether it is a deletion.
   */
  public static List<Column> listStoredColumns(TablePlan table) {
    List<Column> columns = new ArrayList<>(table.columns());
    columns.add(new Column("start time", ColumnType.of(ColumnType.Kind.TIMESTAMP)));
    columns.add(new Column("is deleted", ColumnType.of(ColumnType.Kind.BOOLEAN)));
    return columns;
  }

  /** Returns the event time from which a stored row applies. */
  public static long getStartMillis(TablePlan table, Block block, int row, long effectiveMillis) {
    return Math.max(effectiveMillis, block.getLong(table.columns().size(), row));
  }

  public static boolean isDeletion(TablePlan table, Block block, int row) {
    return block.getLong(table.columns().size() + 1, row) != 0;
  }

  /** Returns the value that breaks a tie of start times; Long.MIN_VALUE without one. */
  public static long getValidFromMillis(TablePlan table, Block block, int row) {
    Integer column = table.validFromIndex();
    return column == null || block.isNull(column, row)
        ? Long.MIN_VALUE
        : block.getLong(column, row);
  }

  public int getShardCount() {
    return layout.logPartitionCount() + 1;
  }

  public int getCopiedShard() {
    return layout.logPartitionCount();
  }

  public int getShard(TablePlan table, int partition) {
    return table.partitioned() ? layout.getLogPartition(partition) : getCopiedShard();
  }

  public int getPartitionCount(TablePlan table) {
    return table.partitioned() ? layout.partitionCount() : 1;
  }

  public IntStream streamPartitions(int shard) {
    return shard == getCopiedShard()
        ? IntStream.of(COPIED_PARTITION)
        : IntStream.range(layout.getFirstPartition(shard), layout.getFirstPartition(shard + 1));
  }

  public List<TopicSpec> listTopics(UUID jobId) {
    return IntStream.range(0, getShardCount())
        .mapToObj(shard -> new TopicSpec(Topics.getTableShard(jobId, shard).topic(), 1, true))
        .toList();
  }
}
