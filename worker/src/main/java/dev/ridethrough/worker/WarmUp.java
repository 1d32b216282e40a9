package dev.ridethrough.worker;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the queries of a job without text columns over synthetic rows, so that the code of a window
 * close and of a takeover is loaded and compiled before its first use. It shares no state with a
 * node, so any thread may run it. See {@code journal/cold-start.md}.
 */
public final class WarmUp {
  private static final int ROW_COUNT = 20_000;
  private static final int KEY_COUNT = 10_000;
  private static final int GROUP_COUNT = 500;

  private final JobPlan plan;
  private final List<Block> blocks = new ArrayList<>();

  public WarmUp(JobPlan jobPlan) {
    plan = jobPlan.withLayout(new PartitionLayout(1, 1, 2));
    InputRecordCodec codec = new InputRecordCodec(plan);
    for (EncodedBlock block : new BlockEncoder(plan).encodeBlocks(createRows(), 0, 0)) {
      blocks.add((Block) codec.decodeRecord(block.bytes()));
    }
  }

  /** Returns the encoded size of the results, which are discarded. */
  public long runQueries() {
    long byteCount = 0;
    for (int index = 0; index < plan.queries().size(); index++) {
      byteCount += runQuery(index, true) + runQuery(index, false);
    }
    return byteCount;
  }

  private long runQuery(int queryIndex, boolean exact) {
    QueryPlan query = plan.queries().get(queryIndex);
    double relativeError = exact ? 0 : query.errorBudget().relative().doubleValue() / 2;

    List<IntervalTable> tables =
        query.listExchanges().stream()
            .map(exchange -> reduceRows(exchange.reduction(), relativeError).buildTable(exchange))
            .toList();
    WindowResult result =
        new ResultBuilder(plan, queryIndex)
            .buildResult(query.window().getLastEnd(0), 0, exact, tables);
    return new ResultRecordCodec(plan)
        .encodeCandidate(result, 0).stream().mapToLong(fragment -> fragment.length).sum();
  }

  /** Aggregates the rows, restores them from a backup, and merges the partials of both copies. */
  private PartialMerger reduceRows(Reduction reduction, double relativeError) {
    Completeness completeness =
        new Completeness(List.of(reduction), relativeError, 0, 1, 99, 100, null, null);
    AggregationState primary = new AggregationState(plan, reduction.aggregationIndex(), 0);
    Segment pane = primary.createSegment();
    blocks.forEach(pane::addRows);
    Segment window = primary.createSegment();
    window.addSegment(pane);

    AggregationState standby = new AggregationState(plan, reduction.aggregationIndex(), 0);
    int keyCount = primary.getKeyCount();
    standby.appendKeys(primary.encodeKeys(0, keyCount));
    Segment restored = standby.decodeBackup(primary.encodeBackup(List.of(window), completeness));

    blocks.forEach(restored::addRows);
    PartialMerger leaf = new PartialMerger(plan, reduction);
    leaf.addPartial(primary.encodePartial(reduction, List.of(pane)));
    leaf.addPartial(standby.encodePartial(reduction, List.of(restored)));
    PartialMerger root = new PartialMerger(plan, reduction);
    root.addPartial(leaf.encodePartial());
    return root;
  }

  private RowBatch createRows() {
    List<ColumnVector> vectors = new ArrayList<>();
    for (Column column : plan.listLogColumns()) {
      ColumnVector vector = new ColumnVector(column.type(), ROW_COUNT);
      int valueCount =
          vectors.size() == plan.source().partitionKeyIndex() ? KEY_COUNT : GROUP_COUNT;
      for (int row = 0; row < ROW_COUNT; row++) {
        int value = row % valueCount;
        switch (column.type().kind()) {
          case TIMESTAMP -> vector.appendLong(0);
          case BIGINT -> vector.appendLong(value * 1_000_003L);
          default -> vector.appendLong(value);
        }
      }
      vectors.add(vector);
    }
    return new RowBatch(plan.source(), vectors, null);
  }
}
