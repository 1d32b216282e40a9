package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.table.CopiedTables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join after an aggregation adds a text to each of 2,000 groups, on a heap of 64 MiB. */
class JoinedTextBuildTest {
  private static final int GROUP_COUNT = 2_000;
  private static final String LONG_TEXT = "x".repeat(20_000);
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, site_id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      tables:
        sites: {columns: {site_id: BIGINT, notes: VARCHAR}, primary_key: site_id}
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, a.site_id, s.notes, a.total
            FROM (SELECT window_start, window_end, window_time, site_id, %s AS total
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                  GROUP BY window_start, window_end, window_time, site_id) AS a
            JOIN sites AS s ON a.site_id = s.site_id
      """;

  /** The keys below {@code longTextCount} have a long text. */
  private record Sites(int longTextCount) implements CopiedTables {
    @Override
    public long getCompleteUntilMillis() {
      return Long.MAX_VALUE;
    }

    @Override
    public TableReader openReader() {
      return (lookup, key, _) ->
          lookup.columnIndex() == Lookup.ROW_EXISTS
              ? (Object) true
              : ((Number) key).intValue() < longTextCount ? LONG_TEXT : "short";
    }

    @Override
    public long getMaxTextBytes(Lookup lookup) {
      return LONG_TEXT.length();
    }
  }

  private final SimulatedProcess<WorkerNode> worker =
      new SimulatedCluster(1).startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
  private final JobMemory memory = new JobMemory(worker.getMemoryPool(), "job");

  @ParameterizedTest
  @ValueSource(strings = {"COUNT(*)", "MEDIAN(id)"})
  void namesTheRequiredHeapIfTheTextsDoNotFit(String aggregate) {
    WindowResult result = buildResult(aggregate, GROUP_COUNT);

    assertThat(result.status()).isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(result.reason()).contains("need a worker heap of");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COUNT(*)", "MEDIAN(id)"})
  void buildsTheResultIfFewRowsJoinTheLongestText(String aggregate) {
    WindowResult result = buildResult(aggregate, 10);

    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups()).hasSize(GROUP_COUNT);
  }

  @Test
  void endsTheBuildOfASuspendedJob() {
    QueryAssembler.Candidate candidate = createCandidate("COUNT(*)", 10);

    memory.close();

    assertThatThrownBy(candidate.resultBuilder()::get).isInstanceOf(CancellationException.class);
  }

  private WindowResult buildResult(String aggregate, int longTextCount) {
    return createCandidate(aggregate, longTextCount).resultBuilder().get();
  }

  private QueryAssembler.Candidate createCandidate(String aggregate, int longTextCount) {
    worker.setHeapBytes(64 << 20);
    JobPlan plan = JobPlanner.planJob(JOB_FILE.formatted(aggregate), new ClusterSize(1, 1));
    List<OperatorPlan> operators = OperatorPlan.listOperators(plan);
    QueryAssembler assembler =
        new QueryAssembler(
            plan, 0, operators, worker, memory, new Sites(longTextCount), new EarlyResults(memory));
    for (OperatorPlan operator : operators) {
      List<PartialMerger> mergers =
          operator.reductions().stream().map(reduction -> mergeRows(plan, reduction)).toList();
      assembler.addBatch(
          operator,
          new MergedBatch(
              TimeRanges.of(1, 1_001),
              true,
              new TreeMap<>(Map.of(1_000L, new MergedBatch.Window(1_500, mergers)))));
    }
    return assembler.pollCandidate();
  }

  private static PartialMerger mergeRows(JobPlan plan, Reduction reduction) {
    RowBatch rows =
        RowBatch.fromRows(
            plan, LongStream.range(0, GROUP_COUNT).mapToObj(id -> List.of(id, id, 0L)).toList());
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    AggregationState state = new AggregationState(plan, reduction.aggregationIndex(), 0);
    Segment segment = state.createSegment();
    for (var block : new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE)) {
      segment.addRows((Block) new InputRecordCodec(plan).decodeRecord(block.bytes()));
    }
    PartialMerger merger = new PartialMerger(plan, reduction);
    merger.addPartial(state.encodePartial(reduction, List.of(segment)));
    return merger;
  }
}
