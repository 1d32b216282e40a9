package dev.ridethrough.simulation;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gridwell with running totals, and one partition on each of many small workers. A worker has a
 * tenth of the meters and heap of one in a fleet of 600.
 */
final class FleetOutageFixture {
  private static final long WINDOW_MILLIS = 10_000;
  private static final int RACK_SIZE = 20;
  private static final int METERS_PER_WORKER = 1_500;
  private static final int FEEDERS_PER_DISTRICT = 30;
  private static final long HEAP_BYTES = (96 << 20) / 10;
  private static final int PRODUCER_COUNT = 2;
  private static final long BATCH_MILLIS = 1_000;

  /** The slowest producer catches up at this multiple of real time. */
  private static final long CATCH_UP_FACTOR = 4;

  private static final String JOB_FILE =
      """
      name: job
      source:
        name: readings
        columns: {meter: BIGINT, feeder: INT, district: INT, ts: TIMESTAMP, energy: BIGINT}
        partition_key: meter
        event_time: ts
        mode: live
        watermark_delay: 500ms
        producer_timeout: 10m
        partitions: %d
        log_partitions: %d
      merge: {fan_in: %d}
      error_budget: 0.5%%
      queries:
      """;
  private static final String QUERIES =
      """
        load_%1$s:
          sql: >
            SELECT window_start, window_end, feeder, SUM(energy) AS energy FROM TABLE(%2$s)
            GROUP BY window_start, window_end, feeder
        top_%1$s:
          sql: >
            SELECT window_start, window_end, district, meter, SUM(energy) AS energy FROM TABLE(%2$s)
            GROUP BY window_start, window_end, district, meter
            QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district
                                       ORDER BY SUM(energy) DESC) <= 20
      """;

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  private final GatewayNode gateway;
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  private final JobState job;

  /** By window end, the time at which the gateway saw it closed. */
  private final NavigableMap<Long, Long> closeTimesMillis = new TreeMap<>();

  /** By query and window end, the time at which the gateway saw it finished. */
  private final List<NavigableMap<Long, Long>> finishTimesMillis = new ArrayList<>();

  private final long startMillis;
  private final int feederCount;

  FleetOutageFixture(int workerCount, int fanIn, int feederCount) {
    this.feederCount = feederCount;
    cluster = new SimulatedCluster(1);
    scheduler = cluster.getScheduler();
    gateway =
        cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new).getAgent();
    IntStream.range(0, workerCount).forEach(index -> workers.add(startWorker(index)));
    scheduler.runFor(5_000);
    job =
        CountingJob.submitJobFile(
            scheduler,
            gateway,
            JOB_FILE.formatted(workerCount, workerCount / 5, fanIn)
                + QUERIES.formatted("short", formatWindow("TUMBLE", 10))
                + QUERIES.formatted("total", formatWindow("CUMULATE", 10, 86_400)));
    job.getPlan().queries().forEach(_ -> finishTimesMillis.add(new TreeMap<>()));
    startMillis = Math.ceilDiv(scheduler.getEpochMillis(), WINDOW_MILLIS) * WINDOW_MILLIS;
    IntStream.range(0, PRODUCER_COUNT).forEach(producer -> sendBatches(producer, 0));
    recordProgress();
  }

  /** Runs until {@code elapsedMillis} after the first row's time, which is a window's start. */
  void runUntil(long elapsedMillis) {
    scheduler.runFor(startMillis + elapsedMillis - scheduler.getEpochMillis());
  }

  /** Returns the longest time from a close until all its results were exact, or until now. */
  long measureMaxDelayMillis() {
    long nowMillis = scheduler.getEpochMillis();
    return finishTimesMillis.stream()
        .flatMapToLong(
            times ->
                closeTimesMillis.entrySet().stream()
                    .mapToLong(
                        close -> times.getOrDefault(close.getKey(), nowMillis) - close.getValue()))
        .max()
        .orElseThrow();
  }

  private SimulatedProcess<WorkerNode> startWorker(int index) {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess(
            "worker-" + index, Role.WORKER, "rack-" + index / RACK_SIZE, WorkerNode::new);
    worker.setHeapBytes(HEAP_BYTES);
    return worker;
  }

  private static String formatWindow(String function, int... seconds) {
    return PressureFixture.formatWindow(function, seconds).replace("events", "readings");
  }

  private void recordProgress() {
    long nowMillis = scheduler.getEpochMillis();
    for (long endMillis = startMillis + WINDOW_MILLIS;
        endMillis <= job.getClosedTimeMillis();
        endMillis += WINDOW_MILLIS) {
      closeTimesMillis.putIfAbsent(endMillis, nowMillis);
      for (int index = 0; index < finishTimesMillis.size(); index++) {
        if (job.getFinishedEnds(index).containsTime(endMillis)) {
          finishTimesMillis.get(index).putIfAbsent(endMillis, nowMillis);
        }
      }
    }
    scheduler.scheduleMillis(50, this::recordProgress);
  }

  /**
   * Sends one producer's batches from {@code sequence} on, and repeats each until it is accepted.
   */
  private void sendBatches(int producer, long sequence) {
    long endMillis = startMillis + (sequence + 1) * BATCH_MILLIS;
    if (endMillis > scheduler.getEpochMillis()) {
      scheduler.scheduleMillis(
          endMillis - scheduler.getEpochMillis(), () -> sendBatches(producer, sequence));
      return;
    }
    long delayMillis = BATCH_MILLIS / CATCH_UP_FACTOR / (1 + producer);
    gateway
        .getIngestService()
        .ingestBatch(
            job.getId(),
            new BatchRequest(new ProducerHeaders("producer-" + producer, sequence, endMillis), 0),
            createRows(producer, sequence),
            Callback.of(
                _ ->
                    scheduler.scheduleMillis(
                        delayMillis, () -> sendBatches(producer, sequence + 1)),
                _ -> scheduler.scheduleMillis(1_000, () -> sendBatches(producer, sequence))));
  }

  /** Each meter reports once in each window. */
  private RowBatch createRows(int producer, long sequence) {
    int batchCount = (int) (WINDOW_MILLIS / BATCH_MILLIS);
    int rowCount = workers.size() * METERS_PER_WORKER / batchCount / PRODUCER_COUNT;
    List<ColumnVector> columns =
        job.getPlan().source().columns().stream()
            .map(column -> new ColumnVector(column.type(), rowCount))
            .toList();
    for (int row = 0; row < rowCount; row++) {
      long meter = (sequence % batchCount * PRODUCER_COUNT + producer) * rowCount + row;
      columns.get(0).appendLong(meter);
      columns.get(1).appendLong(meter % feederCount);
      columns.get(2).appendLong(meter % feederCount / FEEDERS_PER_DISTRICT);
      columns.get(3).appendLong(startMillis + sequence * BATCH_MILLIS);
      columns.get(4).appendLong(1 + (meter * 7_919 + sequence * 104_729) % 5_003);
    }
    RowBatch rows = new RowBatch(job.getPlan().source(), columns, null);
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    return rows;
  }
}
