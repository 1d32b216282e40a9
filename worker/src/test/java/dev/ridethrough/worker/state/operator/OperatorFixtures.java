package dev.ridethrough.worker.state.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.Arrays;
import java.util.List;

/** Plans and blocks for tests. A row is a list in the order of the constants. */
public final class OperatorFixtures {
  public static final int KEY = 0;
  public static final int NUMBER_GROUP = 1;
  public static final int TEXT_GROUP = 2;
  public static final int TIME = 3;
  public static final int VALUE = 4;
  public static final int FLAG = 5;

  public static final Measure SUM = new Measure(Measure.Kind.SUM, VALUE);
  public static final AggregationPlan GROUP_SUMS =
      new AggregationPlan(null, List.of(NUMBER_GROUP), List.of(), List.of(SUM));
  public static final AggregationPlan MEMBER_SUMS =
      new AggregationPlan(null, List.of(NUMBER_GROUP), List.of(KEY), List.of(SUM));
  public static final Reduction ALL_KEYS = new Reduction.AllKeys(0);
  public static final Reduction LOCAL_COUNT = new Reduction.DistinctCount(0, true);

  private OperatorFixtures() {}

  public static JobPlan createPlan(AggregationPlan aggregation, int partitionCount) {
    return createPlan(
        aggregation, partitionCount, ColumnType.Kind.BIGINT, ColumnType.of(ColumnType.Kind.BIGINT));
  }

  public static JobPlan createPlan(
      AggregationPlan aggregation,
      int partitionCount,
      ColumnType.Kind keyKind,
      ColumnType valueType) {
    List<Column> columns =
        List.of(
            new Column("key", ColumnType.of(keyKind)),
            new Column("number_group", ColumnType.of(ColumnType.Kind.BIGINT)),
            new Column("text_group", ColumnType.of(ColumnType.Kind.VARCHAR)),
            new Column("ts", ColumnType.of(ColumnType.Kind.TIMESTAMP)),
            new Column("value", valueType),
            new Column("flag", ColumnType.of(ColumnType.Kind.BOOLEAN)));
    return new JobPlan(
        "job",
        new SourcePlan("rows", columns, KEY, TIME, 0, 0, Long.MAX_VALUE, TextFormat.DEFAULT, null),
        List.of(),
        new PartitionLayout(partitionCount, 1, 2),
        1000,
        List.of(aggregation),
        List.of(),
        new RecoveryPlan(RecoveryPlan.BackupMode.ADAPTIVE, 0, null, null),
        0,
        null,
        null);
  }

  public static List<Object> createRow(long key, long group, long value) {
    return Arrays.asList(key, group, null, 0L, value, 1L);
  }

  public static List<Block> encodeBlocks(JobPlan plan, List<List<Object>> rows) {
    return encodeBlocks(plan, rows, 1);
  }

  public static List<Block> encodeBlocks(JobPlan plan, List<List<Object>> rows, long batchId) {
    InputRecordCodec codec = new InputRecordCodec(plan);
    return new BlockEncoder(plan)
        .encodeBlocks(RowBatch.fromRows(plan, rows), batchId, Long.MAX_VALUE).stream()
            .map(block -> (Block) codec.decodeRecord(block.bytes()))
            .toList();
  }

  public static Segment createSegment(AggregationState state, List<Block> blocks) {
    Segment segment = state.createSegment();
    blocks.forEach(segment::addRows);
    return segment;
  }

  /** Returns a replica of partition {@code partition} with the first {@code keyCount} keys. */
  public static AggregationState createReplica(
      JobPlan plan, int partition, AggregationState state, int keyCount) {
    AggregationState replica = new AggregationState(plan, 0, partition);
    replica.appendKeys(state.encodeKeys(0, keyCount / 2));
    replica.appendKeys(state.encodeKeys(keyCount / 2, keyCount));
    return replica;
  }

  public static ReducedTable reduceSegments(
      JobPlan plan, AggregationState state, Reduction reduction, Segment... parts) {
    PartialMerger merger = new PartialMerger(plan, reduction);
    merger.addPartial(state.encodePartial(reduction, List.of(parts)));
    return ReducedTable.fromMerger(merger);
  }
}
