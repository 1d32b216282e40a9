package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.simulator.HeapMeter;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the estimate with the live heap that a build's tables, result and payload take. */
class BuildEstimatorTest {
  private static final int ROW_COUNT = 20_000;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, url: VARCHAR, a: BIGINT, b: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      error_budget: 1%%
      queries:
        measured:
          sql: >
            SELECT window_start, window_end, %2$s
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
            GROUP BY window_start, window_end, %1$s
        wide:
          sql: >
            SELECT window_start, window_end, id, MIN(a), MAX(a), STDDEV(a), MIN(b), MAX(b), STDDEV(b),
              MIN(a + b), MAX(a + b), STDDEV(a + b)
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' HOUR))
            GROUP BY window_start, window_end, id
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "id; id, COUNT(*); 1; true",
        "id; id, SUM(a), SUM(b), AVG(a), MAX(b); 1; false",
        "id; id, STDDEV(a) + STDDEV(b) + STDDEV(a + b) + MIN(a) + MAX(b) AS n; 1; true",
        "id; id, COUNT(DISTINCT a) + COUNT(DISTINCT b) + COUNT(DISTINCT url) AS n; 1; true",
        "url; url, COUNT(*); 500; true",
        "url; url, UPPER(url) || url AS label, COUNT(DISTINCT a), SUM(b); 200; true",
        "id; id, MEDIAN(a), SUM(CAST(b AS DOUBLE)); 1; false",
        "url; url, url || url || url AS label, MEDIAN(a); 200; true",
        "id HAVING SUM(a) > 0; id, SUM(a); 1; true"
      })
  void coversLiveHeapOfBuild(String key, String columns, int textLength, boolean isExact) {
    JobPlan plan = JobPlanner.planJob(JOB_FILE.formatted(key, columns), new ClusterSize(1, 1));
    QueryPlan query = plan.queries().getFirst();
    List<PartialMerger> mergers = mergeRows(plan, "€" + "x".repeat(textLength));

    var build =
        HeapMeter.measureValue(
            () -> {
              List<IntervalTable> tables = QueryAssembler.buildTables(query, mergers);
              WindowResult result =
                  new ResultBuilder(plan, 0).buildResult(60_000, 0, isExact, tables);
              assertThat(result.groups()).hasSize(ROW_COUNT);
              // The estimate must cover an exact result that is built row by row, too.
              List<WindowResult.Group> groups = List.copyOf(result.groups());
              // Three payloads stand for the encoder's buffer, of up to twice the length, and its
              // copy.
              return List.of(
                  tables,
                  groups,
                  IntStream.range(0, 3)
                      .mapToObj(id -> new ResultRecordCodec(plan).encodeCandidate(result, id))
                      .toList());
            });

    // The working memory of further operators is freed before this measurement.
    int maxFactor = TreeEstimator.isNeeded(query) ? 5 : 3;
    assertThat(BuildEstimator.estimateBytes(query, mergers, isExact))
        .isBetween(build.byteCount(), maxFactor * build.byteCount());
  }

  @ParameterizedTest
  @CsvSource({"id, 1", "url, 100"})
  void coversLiveHeapOfRowsThatHavingDrops(String key, int textLength) {
    JobPlan plan =
        JobPlanner.planJob(
            // With the partition key among the keys, HAVING would run in the partitions.
            JOB_FILE
                .replace("partition_key: id", "partition_key: b")
                .formatted(key + " HAVING SUM(a) < 0", key + ", SUM(a)"),
            new ClusterSize(1, 1));
    QueryPlan query = plan.queries().getFirst();
    List<PartialMerger> mergers = mergeRows(plan, "€" + "x".repeat(textLength));
    // A SortableRow with its key, or an entry of a join.
    long temporaryBytes = 160L * ROW_COUNT;

    var tables = HeapMeter.measureValue(() -> QueryAssembler.buildTables(query, mergers));

    assertThat(
            BuildEstimator.estimateBytes(query, mergers, true)
                - BuildEstimator.estimateDroppableBytes(query, mergers))
        .isGreaterThan(tables.byteCount() + temporaryBytes);
  }

  private static List<PartialMerger> mergeRows(JobPlan plan, String textPrefix) {
    RowBatch rows =
        RowBatch.fromRows(
            plan,
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> List.<Object>of(id, textPrefix + id, 1_000 + id, 7 * id, 0L))
                .toList());
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    var blocks = new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE);
    InputRecordCodec codec = new InputRecordCodec(plan);
    List<PartialMerger> mergers = new ArrayList<>();
    for (Reduction reduction : plan.queries().getFirst().listReductions()) {
      AggregationState state = new AggregationState(plan, reduction.aggregationIndex(), 0);
      Segment segment = state.createSegment();
      blocks.forEach(block -> segment.addRows((Block) codec.decodeRecord(block.bytes())));
      mergers.add(new PartialMerger(plan, reduction));
      mergers.getLast().addPartial(state.encodePartial(reduction, List.of(segment)));
    }
    return mergers;
  }
}
