package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.table.CopiedTables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryAssemblerTest {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      error_budget: 1%
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;

  @Test
  void keepsOnlyExactInputOnceApproximationIsUsable() {
    var worker =
        new SimulatedCluster(1).startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    List<OperatorPlan> operators = OperatorPlan.listOperators(plan);
    QueryAssembler assembler =
        new QueryAssembler(
            plan,
            0,
            operators,
            worker,
            new JobMemory(worker.getMemoryPool(), "job"),
            CopiedTables.NONE,
            new EarlyResults(new JobMemory(worker.getMemoryPool(), "job")));
    assembler.addBatch(operators.getFirst(), createBatch(false));
    assertThat(assembler.getRetainedBytes()).isEqualTo(100);

    assembler.markUsable(1_000);
    assembler.addBatch(operators.getFirst(), createBatch(false));
    assertThat(assembler.getRetainedBytes()).isZero();

    assembler.addBatch(operators.getFirst(), createBatch(true));
    assembler.markUsable(1_000);
    assertThat(assembler.getRetainedBytes()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void usesEarlyResultOnlyForTheMergeThatItWasBuiltFrom(boolean isSameMerge) {
    var worker =
        new SimulatedCluster(1).startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    List<OperatorPlan> operators = OperatorPlan.listOperators(plan);
    JobMemory memory = new JobMemory(worker.getMemoryPool(), "job");
    EarlyResults earlyResults = new EarlyResults(memory);
    QueryAssembler assembler =
        new QueryAssembler(plan, 0, operators, worker, memory, CopiedTables.NONE, earlyResults);
    MergedBatch earlyMerge = createMerge(plan, operators.getFirst());
    earlyResults.requestResults(operators.getFirst(), 1_000);
    earlyResults.buildNextResult(
        plan, operators, (_, _) -> new EarlyWindow.Merge(earlyMerge, 0, 0));

    assembler.addBatch(
        operators.getFirst(), isSameMerge ? earlyMerge : createMerge(plan, operators.getFirst()));
    QueryAssembler.Candidate candidate = assembler.pollCandidate();

    var resultBuilder = candidate.resultBuilder();
    assertThat(resultBuilder.get().closedAtMillis()).isEqualTo(1_500);
    if (isSameMerge) {
      assertThat(resultBuilder.get()).isSameAs(resultBuilder.get());
    } else {
      assertThat(resultBuilder.get()).isNotSameAs(resultBuilder.get());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void buildsASpeculativeResultOnlyIfItFitsTheMemory(boolean hasMemory) {
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    QueryPlan query = plan.queries().getFirst();
    List<PartialMerger> mergers =
        query.listReductions().stream().map(each -> new PartialMerger(plan, each)).toList();
    MemoryPool pool = new MemoryPool(1 << 20);
    pool.createReservation("other job", 1).forceResize(hasMemory ? 0 : 2 << 20);

    var result =
        SpeculativeBuild.tryBuildResult(query, 0, 1_000, mergers, true, new JobMemory(pool, "job"));

    assertThat(result != null).isEqualTo(hasMemory);
  }

  private static MergedBatch createMerge(JobPlan plan, OperatorPlan operator) {
    List<PartialMerger> mergers =
        operator.reductions().stream().map(each -> new PartialMerger(plan, each)).toList();
    return new MergedBatch(
        TimeRanges.of(1, 1_001),
        true,
        new TreeMap<>(Map.of(1_000L, new MergedBatch.Window(1_500, mergers))));
  }

  private static MergedBatch createBatch(boolean isExact) {
    return new MergedBatch(
        TimeRanges.of(1, 1_001),
        isExact,
        new TreeMap<>(Map.of(1_000L, new MergedBatch.Window(0, List.of(), 100))));
  }
}
