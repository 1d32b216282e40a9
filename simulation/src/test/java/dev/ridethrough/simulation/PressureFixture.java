package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.worker.WorkerMetrics;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A live job that counts distinct items and rows, with its producers and a model of its input. */
final class PressureFixture {
  private static final long ITEM_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        mode: live
        log_partitions: 1
        %s
      queries:
      """;
  private static final String QUERY =
      """
        q%d:
          sql: >
            SELECT window_end, COUNT(DISTINCT item) AS item_count, COUNT(*) AS row_count
            FROM TABLE(%s) GROUP BY window_start, window_end
      """;

  private record Items(int firstItem, int itemCount) {}

  /** Sends one batch for each second, in order, and repeats it until it is accepted. */
  final class Producer {
    private final String id;
    private final int rowCount;
    private final int itemCount;
    private long nextMillis = startMillis;

    /** Whether it sends a batch only every 5 s. */
    boolean isSlow;

    /** The items repeat after {@code itemCount} rows, which is a multiple of {@code rowCount}. */
    Producer(String id, int rowCount, int itemCount) {
      this.id = id;
      this.rowCount = rowCount;
      this.itemCount = itemCount;
      sendNextBatch();
    }

    long getLagMillis() {
      return scheduler.getEpochMillis() - nextMillis;
    }

    private void sendNextBatch() {
      if (getLagMillis() < 0) {
        scheduler.scheduleMillis(200, this::sendNextBatch);
        return;
      }
      long sequence = (nextMillis - startMillis) / 1_000;
      Items items = new Items((int) (sequence * rowCount % itemCount), rowCount);
      sendItems(
          new ProducerHeaders(id, sequence, nextMillis + 1_000),
          nextMillis,
          items,
          Callback.of(
              reply -> {
                recordReply(nextMillis, items, reply);
                nextMillis += 1_000;
                scheduler.scheduleMillis(isSlow ? 5_000 : 200, this::sendNextBatch);
              },
              _ -> scheduler.scheduleMillis(1_000, this::sendNextBatch)));
    }
  }

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  final JobState job;
  final long startMillis;
  private final GatewayNode gateway;
  private final NavigableMap<Long, List<Items>> itemsByTime = new TreeMap<>();
  private long heapBytes = 1 << 30;

  PressureFixture(long seed, int workerCount, List<String> settings, List<String> windows) {
    cluster = new SimulatedCluster(seed);
    scheduler = cluster.getScheduler();
    gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
    IntStream.range(0, workerCount).forEach(index -> workers.add(startWorker(index)));
    StringBuilder jobFile = new StringBuilder(JOB_FILE.formatted(String.join("\n  ", settings)));
    for (int index = 0; index < windows.size(); index++) {
      jobFile.append(QUERY.formatted(index, windows.get(index)));
    }
    job = CountingJob.submitJobFile(scheduler, gateway, jobFile.toString());
    startMillis = scheduler.getEpochMillis() / 1_000 * 1_000 + 1_000;
  }

  static String formatWindow(String function, int... seconds) {
    List<String> intervals =
        IntStream.of(seconds).mapToObj("INTERVAL '%d' SECOND"::formatted).toList();
    return "%s(TABLE events, DESCRIPTOR(ts), %s)".formatted(function, String.join(", ", intervals));
  }

  /**
   * Runs for {@code durationMillis}, and then gives the pools what the manual's rule requires for
   * that time, divided by {@code poolShare}. A pause first lets the row buffers reach their size.
   */
  void fitHeapsToSteadyState(long durationMillis, double poolShare) {
    workers.forEach(worker -> worker.pauseProcess(3_000));
    scheduler.runFor(10_000);
    double peakBytes = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      scheduler.runFor(100);
      for (SimulatedProcess<WorkerNode> worker : workers) {
        WorkerMetrics metrics = worker.getAgent().getMetrics();
        double stepShare = 2.5 / Math.max(1, metrics.partitionCount());
        peakBytes = Math.max(peakBytes, metrics.stateBytes() * (1 + stepShare));
      }
    }
    setHeapBytes(MemoryPool.computeHeapBytes((long) (peakBytes / poolShare)));
  }

  void setHeapBytes(long byteCount) {
    heapBytes = byteCount;
    workers.forEach(worker -> worker.setHeapBytes(heapBytes));
  }

  void killWorkers() {
    workers.forEach(SimulatedProcess::killProcess);
  }

  void restartWorkers() {
    IntStream.range(0, workers.size()).forEach(index -> workers.set(index, startWorker(index)));
  }

  /** Sends one row of a new item without a producer, and waits for the reply. */
  void postRow(long timeMillis, int item) {
    Items items = new Items(item, 1);
    recordReply(
        timeMillis,
        items,
        CountingJob.waitForResult(
            scheduler, callback -> sendItems(null, timeMillis, items, callback)));
  }

  /** Returns the size of the input and the checkpoints. */
  long measureStoredBytes() {
    return cluster.getBroker().listPartitions().stream()
        .filter(partition -> Topics.isBlockTopic(partition.topic()))
        .map(cluster.getBroker()::findPartition)
        .mapToLong(StoredPartition::getRetainedBytes)
        .sum();
  }

  /** Asserts that every window that has ended by now is exact within {@code timeoutMillis}. */
  void assertWindowsBecomeExact(long timeoutMillis) {
    long endMillis = scheduler.getEpochMillis();
    for (int index = 0; index < job.getPlan().queries().size(); index++) {
      while (scheduler.getEpochMillis() < endMillis + timeoutMillis
          && !readExactCounts(index, endMillis).equals(computeCounts(index, endMillis))) {
        scheduler.runFor(10_000);
      }
      Map<Long, List<Long>> actual = readExactCounts(index, endMillis);
      Map<Long, List<Long>> missing = computeCounts(index, endMillis);
      missing.entrySet().removeAll(actual.entrySet());
      assertThat(
              missing.keySet().stream()
                  .map(end -> (end - startMillis) / 1_000 + "s=" + actual.get(end))
                  .limit(5))
          .as("wrong counts of query %d; suspensionReason=%s", index, findSuspensionReason())
          .isEmpty();
    }
  }

  void assertWindowsAreExactBefore(long endMillis) {
    assertThat(readExactCounts(0, endMillis)).isEqualTo(computeCounts(0, endMillis));
  }

  private String findSuspensionReason() {
    return CountingJob.<JobStatusReport>waitForResult(
            scheduler, callback -> gateway.getStatusClient().fetchStatus(job.getId(), callback))
        .suspensionReason();
  }

  private Map<Long, List<Long>> computeCounts(int queryIndex, long lastEndMillis) {
    WindowSpec window = job.getPlan().queries().get(queryIndex).window();
    Map<Long, List<Long>> countsByEnd = new TreeMap<>();
    for (long end = window.getFirstEnd(startMillis);
        end <= lastEndMillis;
        end = window.getFirstEnd(end)) {
      BitSet distinctItems = new BitSet();
      long rowCount = 0;
      for (List<Items> batches : itemsByTime.subMap(window.getStart(end), end).values()) {
        for (Items items : batches) {
          distinctItems.set(items.firstItem(), items.firstItem() + items.itemCount());
          rowCount += items.itemCount();
        }
      }
      countsByEnd.put(end, List.of((long) distinctItems.cardinality(), rowCount));
    }
    return countsByEnd;
  }

  private Map<Long, List<Long>> readExactCounts(int queryIndex, long lastEndMillis) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    List<ServedResult> results =
        CountingJob.waitForResult(
            scheduler,
            callback -> gateway.getResultService().listLatestResults(query, 1_000, callback));
    Map<Long, List<Long>> countsByEnd = new TreeMap<>();
    for (ServedResult served : results) {
      WindowResult result = served.decodeResult();
      if (result.status() == ResultStatus.EXACT
          && result.windowEndMillis() <= lastEndMillis
          && !result.groups().isEmpty()) {
        List<?> values = result.groups().getFirst().rows().getFirst().values();
        countsByEnd.put(
            result.windowEndMillis(),
            values.subList(values.size() - 2, values.size()).stream()
                .map(value -> ((BigDecimal) value).longValueExact())
                .toList());
      }
    }
    return countsByEnd;
  }

  private void recordReply(long timeMillis, Items items, IngestReply reply) {
    assertThat(reply.acceptedCount()).isEqualTo(items.itemCount());
    itemsByTime.computeIfAbsent(timeMillis, _ -> new ArrayList<>()).add(items);
  }

  private void sendItems(
      ProducerHeaders producer, long timeMillis, Items items, Callback<IngestReply> callback) {
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.range(items.firstItem(), items.firstItem() + items.itemCount())
                .mapToObj(item -> List.of(item * ITEM_MULTIPLIER, timeMillis))
                .toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    gateway
        .getIngestService()
        .ingestBatch(job.getId(), new BatchRequest(producer, 0), rows, callback);
  }

  private SimulatedProcess<WorkerNode> startWorker(int index) {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new);
    worker.setHeapBytes(heapBytes);
    return worker;
  }
}
