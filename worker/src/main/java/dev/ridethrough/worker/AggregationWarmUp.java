package dev.ridethrough.worker;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Aggregates, closes and backs up the first panes of a partition with many keys, so that the loops
 * over rows and keys reach the optimizing compiler. The values have many bit widths, because a
 * branch that was never taken discards the compiled code. Like {@link WarmUp}, it needs a job
 * without text columns, and may run on any thread. See {@code journal/new-job.md}.
 */
public final class AggregationWarmUp {
  private static final int PANE_COUNT = 2;
  private static final int BLOCKS_PER_PANE = 160;
  private static final int ROWS_PER_BLOCK = 700;
  private static final int KEY_COUNT = 90_000;
  private static final int GROUP_COUNT = 200;

  private final JobPlan plan;
  private final InputRecordCodec codec;
  private final List<EncodedBlock> blocks = new ArrayList<>();

  public AggregationWarmUp(JobPlan jobPlan) {
    plan = jobPlan.withLayout(new PartitionLayout(1, 1, 2));
    codec = new InputRecordCodec(plan);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < PANE_COUNT * BLOCKS_PER_PANE; index++) {
      blocks.addAll(new BlockEncoder(plan).encodeBlocks(createRows(index, random), index, 0));
    }
  }

  /** Returns the size of the partials and backups, which are discarded. */
  public long runPanes() {
    return OperatorPlan.listOperators(plan).stream().mapToLong(this::runOperator).sum();
  }

  private long runOperator(OperatorPlan operator) {
    AggregationState state = new AggregationState(plan, operator.aggregationIndex(), 0);
    AggregationState standby = new AggregationState(plan, operator.aggregationIndex(), 0);
    List<Reduction> reductions = operator.reductions();
    double relativeError = operator.errorBudget().relative().doubleValue() / 2;
    Segment window = state.createSegment();
    long byteCount = 0;
    for (int paneIndex = 0; paneIndex < PANE_COUNT; paneIndex++) {
      Segment pane = state.createSegment();
      int firstBlock = paneIndex * BLOCKS_PER_PANE;
      for (EncodedBlock block : blocks.subList(firstBlock, firstBlock + BLOCKS_PER_PANE)) {
        pane.addRows((Block) codec.decodeRecord(block.bytes()));
      }
      List<byte[]> partials = state.encodePartials(reductions, List.of(pane));
      for (int index = 0; index < partials.size(); index++) {
        PartialMerger merger = new PartialMerger(plan, reductions.get(index));
        merger.addPartial(partials.get(index));
        merger.addPartial(partials.get(index));
        byteCount += merger.encodePartial().length;
      }
      window.addSegment(pane);
      pane.release();
      standby.appendKeys(state.encodeKeys(standby.getKeyCount(), state.getKeyCount()));
      standby.indexKeys(Integer.MAX_VALUE);
      Completeness completeness =
          new Completeness(reductions, paneIndex * relativeError, 0, 1, 1, 2, null, null);
      byteCount += state.encodeBackup(List.of(window), completeness).length;
    }
    return byteCount;
  }

  /** The first INT column has 30 times as many values as the others. */
  private RowBatch createRows(int blockIndex, SplittableRandom random) {
    long[] keys = random.longs(ROWS_PER_BLOCK, 0, KEY_COUNT).toArray();
    long keyMultiplier = blockIndex % 8 == 0 ? 101 : 0x9E3779B97F4A7C15L;
    long maxValue = 1L << 9 + blockIndex % 14;
    int groupCount = 30 * GROUP_COUNT;
    List<ColumnVector> vectors = new ArrayList<>();
    for (Column column : plan.listLogColumns()) {
      ColumnVector vector = new ColumnVector(column.type(), ROWS_PER_BLOCK);
      boolean isKey = vectors.size() == plan.source().partitionKeyIndex();
      ColumnType.Kind kind = column.type().kind();
      for (long key : keys) {
        // The square root makes the groups' sizes uneven.
        long group = (long) (Math.sqrt((double) key / KEY_COUNT) * groupCount);
        vector.appendLong(
            switch (kind) {
              case TIMESTAMP -> 0;
              case INT -> group;
              default -> isKey ? key * keyMultiplier : random.nextLong(-maxValue / 8, maxValue);
            });
      }
      groupCount = kind == ColumnType.Kind.INT ? GROUP_COUNT : groupCount;
      vectors.add(vector);
    }
    return new RowBatch(plan.source(), vectors, null);
  }
}
