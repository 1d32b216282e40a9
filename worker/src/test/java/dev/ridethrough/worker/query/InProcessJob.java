package dev.ridethrough.worker.query;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.Settings;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs a job through the planner, the blocks, the operators and the result builder. */
final class InProcessJob {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final JobPlan plan;
  private final List<Rejection> rejections;
  private final List<EncodedBlock> blocks;

  InProcessJob(String jobFile, List<? extends List<?>> records) {
    byte[] storedPlan =
        JsonCodec.encodeValue(1, JobPlanner.planJob(jobFile, new ClusterSize(1, 1)));
    plan = JsonCodec.decodeValue(1, storedPlan, JobPlan.class);
    RowBatch batch = RowBatch.fromRows(plan, records);
    new DerivedColumnEvaluator(plan).addDerivedColumns(batch);
    blocks = new BlockEncoder(plan).encodeBlocks(batch, 1, Long.MAX_VALUE);
    rejections = batch.listRejections();
  }

  List<Rejection> listRejections() {
    return rejections;
  }

  WindowResult computeExactResult(int queryIndex, long startMillis) {
    QueryPlan query = plan.queries().get(queryIndex);
    long endMillis = query.window().getLastEnd(startMillis);
    List<IntervalTable> tables =
        query.listExchanges().stream()
            .map(
                exchange ->
                    mergeExactPartials(exchange.reduction(), startMillis, endMillis)
                        .buildTable(exchange))
            .toList();
    return new ResultBuilder(plan, queryIndex).buildResult(endMillis, endMillis, true, tables);
  }

  /** Restores a random prefix of the window from a partial backup, in most partitions. */
  WindowResult computeRecoveredResult(int queryIndex, long startMillis, RandomGenerator random) {
    QueryPlan query = plan.queries().get(queryIndex);
    long sizeMillis = query.window().sizeMillis();
    long endMillis = startMillis + sizeMillis;
    List<IntervalTable> tables = new ArrayList<>();
    for (PlanNode.Exchange exchange : query.listExchanges()) {
      Reduction reduction = exchange.reduction();
      List<PartialMerger> exactMergers =
          List.of(mergeExactPartials(reduction, startMillis, endMillis));
      ScaleHints hints =
          ScaleHints.fromMergers(plan, reduction.aggregationIndex(), sizeMillis, exactMergers);
      OmittedKeyStatistics gains = new OmittedKeyStatistics();
      PartialMerger root = new PartialMerger(plan, reduction);
      for (int partition = 0; partition < plan.layout().partitionCount(); partition++) {
        long coveredMillis =
            plan.paneMillis() * random.nextLong(sizeMillis / plan.paneMillis() + 1);
        Completeness completeness =
            new Completeness(
                List.of(reduction),
                query.errorBudget().relative().doubleValue() * random.nextDouble(2),
                query.errorBudget().absolute().doubleValue(),
                plan.layout().partitionCount(),
                coveredMillis,
                sizeMillis,
                random.nextBoolean() ? gains : null,
                random.nextBoolean() ? hints : null);
        PartialMerger leaf = new PartialMerger(plan, reduction);
        leaf.addPartial(recoverPartial(partition, startMillis, completeness));
        root.addPartial(leaf.encodePartial());
      }
      tables.add(root.buildTable(exchange));
    }
    return new ResultBuilder(plan, queryIndex).buildResult(endMillis, endMillis, false, tables);
  }

  /** Returns the result in the form of the HTTP API. */
  JsonNode convertToJson(WindowResult result) {
    ResultSchema schema = plan.queries().get(result.queryIndex()).resultSchema();
    List<Object> groups = new ArrayList<>();
    for (WindowResult.Group group : result.groups()) {
      List<Object> rows = new ArrayList<>();
      for (WindowResult.Row row : group.rows()) {
        Map<String, Object> values = nameValues(schema.rowColumns(), row.values());
        List<?> bounds =
            row.bounds().stream()
                .map(bound -> bound == null ? null : List.of(bound.lower(), bound.upper()))
                .toList();
        values.put("bounds", nameValues(schema.rowColumns(), bounds));
        rows.add(values);
      }
      groups.add(
          Map.of(
              "key", nameValues(schema.keyColumns(), group.key()),
              "status", Settings.formatChoice(group.status()),
              "rows", rows));
    }
    return MAPPER.valueToTree(
        Map.of("status", Settings.formatChoice(result.status()), "groups", groups));
  }

  private byte[] recoverPartial(int partition, long startMillis, Completeness completeness) {
    Reduction reduction = completeness.reductions().getFirst();
    long backupMillis = startMillis + completeness.coveredMillis();
    AggregationState primary = new AggregationState(plan, reduction.aggregationIndex(), partition);
    Segment prefix = aggregateBlocks(primary, partition, startMillis, backupMillis);

    AggregationState standby = new AggregationState(plan, reduction.aggregationIndex(), partition);
    standby.appendKeys(primary.encodeKeys(0, primary.getKeyCount()));
    Segment restored = standby.decodeBackup(primary.encodeBackup(List.of(prefix), completeness));
    // Closing the prefix alone records small gains, so that later partitions omit too much.
    primary.encodePartial(reduction, List.of(prefix));
    Segment suffix =
        aggregateBlocks(
            standby, partition, backupMillis, startMillis + completeness.windowMillis());
    return standby
        .encodePartials(
            List.of(reduction),
            List.of(restored, suffix),
            new TimeRange(startMillis, startMillis + completeness.windowMillis()))
        .getFirst();
  }

  private PartialMerger mergeExactPartials(Reduction reduction, long startMillis, long endMillis) {
    PartialMerger merger = new PartialMerger(plan, reduction);
    for (int partition = 0; partition < plan.layout().partitionCount(); partition++) {
      AggregationState state = new AggregationState(plan, reduction.aggregationIndex(), partition);
      Segment segment = aggregateBlocks(state, partition, startMillis, endMillis);
      merger.addPartial(
          state
              .encodePartials(
                  List.of(reduction), List.of(segment), new TimeRange(startMillis, endMillis))
              .getFirst());
    }
    return merger;
  }

  private Segment aggregateBlocks(
      AggregationState state, int partition, long fromMillis, long toMillis) {
    Segment segment = state.createSegment();
    for (EncodedBlock block : blocks) {
      if (block.logPartition() == plan.layout().getLogPartition(partition)
          && block.paneStartMillis() >= fromMillis
          && block.paneStartMillis() < toMillis) {
        segment.addRows((Block) new InputRecordCodec(plan).decodeRecord(block.bytes()));
      }
    }
    return segment;
  }

  private static Map<String, Object> nameValues(List<Column> columns, List<?> values) {
    Map<String, Object> namedValues = new LinkedHashMap<>();
    for (int index = 0; index < values.size(); index++) {
      namedValues.put(columns.get(index).name(), values.get(index));
    }
    return namedValues;
  }
}
