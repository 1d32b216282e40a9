package dev.ridethrough.worker.state.partial;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition's partial is admitted before it is built. */
class PartialMemoryTest {
  private static final int ROW_COUNT = 20_000;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, url: VARCHAR, a: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      queries:
        measured:
          sql: >
            SELECT window_start, window_end, %s
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
            GROUP BY window_start, window_end%s
      """;

  /** One partition with {@link #ROW_COUNT} distinct values in each column. */
  private record Partition(AggregationState state, List<Reduction> reductions, Segment segment) {
    Optional<List<byte[]>> tryEncodePartials(boolean isRequired) {
      return state.tryEncodePartials(
          reductions, List.of(segment), new TimeRange(0, 60_000), isRequired);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "url, COUNT(*); , url",
        "COUNT(DISTINCT url); ''",
        "id, a % 2 AS b, a % 3 AS c, a % 5 AS d, COUNT(*); , id, CUBE(b, c, d) HAVING COUNT(*) > 0"
      })
  void requestsMemoryOnlyForARequiredPartial(String items, String keys) {
    Partition partition = createPartition(items, keys);
    MemoryPool pool = new MemoryPool(2 << 20);
    JobMemory memory = new JobMemory(pool, "job");
    partition.state.setMemory(memory);

    assertThat(partition.tryEncodePartials(false)).isEmpty();
    assertThat(memory.takeDeniedBytes()).isZero();
    assertThat(partition.tryEncodePartials(true)).isEmpty();
    assertThat(memory.takeDeniedBytes()).isGreaterThan(pool.getCapacityBytes());

    pool.setCapacityBytes(64 << 20);
    assertThat(partition.tryEncodePartials(true)).isPresent();
  }

  /** All allocations exceed the peak, because arrays that have grown are garbage by then. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "url, COUNT(*); , url",
        "a, SUM(id), MIN(id), MAX(id), SUM(a), COUNT(*); , a",
        "COUNT(DISTINCT url); ''",
        "COUNT(DISTINCT a); ''",
        "url, SUM(a) AS s; , url QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY s) = 1"
      })
  void estimatesAboutWhatAPartialAllocates(String items, String keys) {
    Partition partition = createPartition(items, keys);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    assertThat(partition.tryEncodePartials(true)).isPresent();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(partition.tryEncodePartials(true)).isPresent();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    Snapshot snapshot = Snapshot.fromSegments(partition.state, List.of(partition.segment));
    assertThat(PartialEstimator.estimateBytes(partition.reductions.getFirst(), snapshot))
        .isBetween(allocatedBytes / 2, 2 * allocatedBytes);
  }

  private static Partition createPartition(String items, String keys) {
    JobPlan plan = JobPlanner.planJob(JOB_FILE.formatted(items, keys), new ClusterSize(1, 1));
    SplittableRandom random = new SplittableRandom(1);
    RowBatch rows =
        RowBatch.fromRows(
            plan,
            LongStream.range(0, ROW_COUNT)
                .mapToObj(
                    id -> List.<Object>of(id, (id + "/").repeat(20), random.nextLong(1L << 40), 0L))
                .toList());
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    List<Reduction> reductions = plan.queries().getFirst().listReductions();
    AggregationState state =
        new AggregationState(plan, reductions.getFirst().aggregationIndex(), 0);
    Segment segment = state.createSegment();
    for (var block : new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE)) {
      segment.addRows((Block) new InputRecordCodec(plan).decodeRecord(block.bytes()));
    }
    return new Partition(state, reductions, segment);
  }
}
