package dev.ridethrough.worker.state.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.HeapMeter;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the measured size of nearly empty partitions with the live heap that they take. */
class PartitionSizeTest {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, amount: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, id, COUNT(*), SUM(amount), MIN(amount), MAX(amount)
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
            GROUP BY window_start, window_end, id
      """;
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private static final List<OperatorPlan> OPERATORS = OperatorPlan.listOperators(PLAN);

  @ParameterizedTest
  @CsvSource({"4000, 0", "20, 500"})
  void coversLiveHeap(int partitionCount, int sliceCount) {
    var partitions =
        HeapMeter.measureValue(
            () ->
                Stream.generate(() -> createPartition(sliceCount)).limit(partitionCount).toList());

    assertThat(partitions.value().stream().mapToLong(PartitionState::getRetainedBytes).sum())
        .isBetween(partitions.byteCount(), 3 * partitions.byteCount());
  }

  /** Uses the thread's CPU time, which a busy machine hardly changes. */
  @Test
  void measuresUnchangedSlicesInConstantTime() {
    long smallNanos = measureCpuNanos(createPartition(10));

    assertThat(measureCpuNanos(createPartition(3_000))).isLessThan(20 * smallNanos);
  }

  @Test
  void subtractsReleasedSlices() {
    PartitionState state = createPartition(500);
    long fullBytes = state.getRetainedBytes();

    state.dropFinishedWindows(List.of(TimeRanges.of(1, 7_200_001)));

    assertThat(state.getRetainedBytes()).isBetween(1L, fullBytes / 10);
  }

  /** Every measurement visits the queued panes. */
  @Test
  void queuesFewPanesForRevisionsWhileOnlyLiveWorkRuns() {
    String jobFile = JOB_FILE.replace("partitions: 1", "partitions: 1\n  allowed_lateness: 1h");
    JobPlan plan = JobPlanner.planJob(jobFile, new ClusterSize(1, 1));
    PartitionState state = createPartition(plan, OperatorPlan.listOperators(plan), 500);

    assertThat(state.getRevisions().streamQueuedPanes()).hasSizeBetween(1, 16);
  }

  private static long measureCpuNanos(PartitionState state) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    assertThat(LongStream.generate(state::getRetainedBytes).limit(5_000).sum()).isPositive();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }

  private static PartitionState createPartition(int sliceCount) {
    return createPartition(PLAN, OPERATORS, sliceCount);
  }

  private static PartitionState createPartition(
      JobPlan plan, List<OperatorPlan> operators, int sliceCount) {
    PartitionState state = new PartitionState(plan, operators, 0, 0, _ -> {});
    for (long startMillis = 0; startMillis < sliceCount * 1_000L; startMillis += 1_000) {
      RowBatch rows = RowBatch.fromRows(plan, List.of(List.of(1L, 1L, startMillis)));
      byte[] block =
          new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE).getFirst().bytes();
      Pane pane = state.createPane(startMillis);
      pane.getSegment(0).addRows((Block) new InputRecordCodec(plan).decodeRecord(block));
      long endMillis = startMillis + 1_000;
      state.addSealedPanes(
          state.getLiveAssembler(),
          new Manifest(startMillis, new Seal(endMillis, 0), new BlockSet(), 0),
          TimeRanges.of(startMillis, endMillis),
          List.of(pane));
      state.emitPendingWindows(true, Long.MAX_VALUE);
    }
    return state;
  }
}
