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
import dev.ridethrough.simulation.fault.BrokerFleet;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Gridwell with running totals, and one partition on each of many small workers. */
final class FleetOutageFixture {
  /** The sizes of a fleet. With a {@code brokerCount} of 0, it uses the model of the log. */
  record Scale(
      int brokerCount,
      int rackSize,
      int metersPerWorker,
      long heapBytes,
      int producerCount,
      long batchMillis) {
    /** A worker has a tenth of the meters and heap of one in a fleet of 600. */
    static final Scale REDUCED = new Scale(0, 20, 1_500, (96 << 20) / 10, 2, 1_000);
  }

  private static final long WINDOW_MILLIS = 10_000;
  private static final int FEEDERS_PER_DISTRICT = 30;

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
  final BrokerFleet brokers;
  private final GatewayNode gateway;
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  final JobState job;

  /** By window end, the time at which the gateway saw it closed. */
  private final NavigableMap<Long, Long> closeTimesMillis = new TreeMap<>();

  /** By query and window end, the time at which the gateway saw it finished. */
  private final List<NavigableMap<Long, Long>> finishTimesMillis = new ArrayList<>();

  private final long startMillis;
  private final int feederCount;
  private final Scale scale;

  FleetOutageFixture(int workerCount, int fanIn, int feederCount) {
    this(workerCount, fanIn, feederCount, Scale.REDUCED);
  }

  FleetOutageFixture(int workerCount, int fanIn, int feederCount, Scale scale) {
    this.scale = scale;
    this.feederCount = feederCount;
    cluster = new SimulatedCluster(1);
    scheduler = cluster.getScheduler();
    brokers = new BrokerFleet(cluster, scale.brokerCount);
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
    IntStream.range(0, scale.producerCount).forEach(producer -> sendBatches(producer, 0));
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
            "worker-" + index, Role.WORKER, "rack-" + index / scale.rackSize, WorkerNode::new);
    worker.setHeapBytes(scale.heapBytes);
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
    long endMillis = startMillis + (sequence + 1) * scale.batchMillis;
    if (endMillis > scheduler.getEpochMillis()) {
      scheduler.scheduleMillis(
          endMillis - scheduler.getEpochMillis(), () -> sendBatches(producer, sequence));
      return;
    }
    long delayMillis = scale.batchMillis / CATCH_UP_FACTOR / (1 + producer);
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
    int batchCount = (int) (WINDOW_MILLIS / scale.batchMillis);
    int rowCount = workers.size() * scale.metersPerWorker / batchCount / scale.producerCount;
    List<ColumnVector> columns =
        job.getPlan().source().columns().stream()
            .map(column -> new ColumnVector(column.type(), rowCount))
            .toList();
    for (int row = 0; row < rowCount; row++) {
      long meter = (sequence % batchCount * scale.producerCount + producer) * rowCount + row;
      columns.get(0).appendLong(meter);
      columns.get(1).appendLong(meter % feederCount);
      columns.get(2).appendLong(meter % feederCount / FEEDERS_PER_DISTRICT);
      columns.get(3).appendLong(startMillis + sequence * scale.batchMillis);
      columns.get(4).appendLong(1 + (meter * 7_919 + sequence * 104_729) % 5_003);
    }
    RowBatch rows = new RowBatch(job.getPlan().source(), columns, null);
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    return rows;
  }
}
