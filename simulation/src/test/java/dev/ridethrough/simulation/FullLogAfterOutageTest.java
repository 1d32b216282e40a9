package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A live running total with a small log, whose named producer retries during an outage. Requests
 * without a producer are refused while the log is full, so it must shrink soon afterwards.
 */
final class FullLogAfterOutageTest {
  private static final int BATCH_ROW_COUNT = 10_000;
  private static final int MAX_IN_FLIGHT_COUNT = 8;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, a: BIGINT, b: BIGINT, c: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        mode: live
        partitions: 6
        log_partitions: 1
        max_log_size: 64MiB
      queries:
        totals:
          sql: >
            SELECT window_end, COUNT(DISTINCT item) AS item_count, MAX(a) AS a, MAX(b) AS b, MAX(c) AS c
            FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '1' DAY))
            GROUP BY window_start, window_end
      """;
  private static final String SHORT_QUERY =
      """
        seconds:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers = startWorkers();
  private final JobState job = CountingJob.submitJobFile(scheduler, gateway, JOB_FILE);
  private final TreeMap<Long, RowBatch> unansweredBatchesByTime = new TreeMap<>();
  private final long startMillis = scheduler.getEpochMillis();
  private long lastAnonymousReplyMillis;

  @BeforeEach
  void startInput() {
    sendBatchesRepeatedly();
    scheduler.runFor(30_000);
  }

  @Test
  void acceptsAnonymousRequestsSoonAfterAnOutageOfTheWorkers() {
    workers.forEach(SimulatedProcess::killProcess);
    scheduler.runFor(300_000);

    startWorkers();

    assertRefusalEndsWithin(20_000);
  }

  /** Each attempt stores its blocks again, and cannot commit them. */
  @Test
  void acceptsAnonymousRequestsSoonAfterAnOutageOfTheLedger() {
    Runnable outageEnd = cluster.getBroker().addOutage(Topics.getLedger(job.getId())::equals);
    scheduler.runFor(40_000);

    outageEnd.run();

    assertRefusalEndsWithin(20_000);
  }

  /** With windows of 1 s, a worker is always near a close, for which checkpoints wait. */
  @Test
  void acceptsAnonymousRequestsSoonAfterAnOutageWithShortWindowsAndManyPartitions() {
    String jobFile = JOB_FILE.replace("partitions: 6", "partitions: 48") + SHORT_QUERY;
    JobUpdate update = UpdatePlanner.planUpdate(JOB_FILE, job.getPlan(), jobFile, Set.of());
    CountingJob.<JobState>waitForResult(
        scheduler, callback -> gateway.updateJob(job.getId(), update, callback));
    scheduler.runFor(5_000);

    acceptsAnonymousRequestsSoonAfterAnOutageOfTheLedger();
  }

  private void assertRefusalEndsWithin(long timeoutMillis) {
    assertThat(gateway.getIngestService().registerRequest(job.getId(), null, true))
        .hasValueSatisfying(refusal -> assertThat(refusal).contains("the input log holds"));

    scheduler.runFor(timeoutMillis);

    assertThat(scheduler.getEpochMillis() - lastAnonymousReplyMillis).isLessThan(2_000);
  }

  private List<SimulatedProcess<WorkerNode>> startWorkers() {
    List<SimulatedProcess<WorkerNode>> processes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      processes.add(
          cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new));
    }
    return processes;
  }

  /** Each second adds a batch, and repeats the oldest unanswered ones. */
  private void sendBatchesRepeatedly() {
    long nowMillis = scheduler.getEpochMillis();
    unansweredBatchesByTime.put(nowMillis, createRows(nowMillis, BATCH_ROW_COUNT));
    long watermarkMillis = unansweredBatchesByTime.firstKey();
    for (long timeMillis :
        unansweredBatchesByTime.keySet().stream().limit(MAX_IN_FLIGHT_COUNT).toList()) {
      sendRows(
          new ProducerHeaders("meters", (timeMillis - startMillis) / 1_000, watermarkMillis),
          unansweredBatchesByTime.get(timeMillis),
          () -> unansweredBatchesByTime.remove(timeMillis));
    }
    sendRows(
        null,
        createRows(nowMillis, 1),
        () -> lastAnonymousReplyMillis = scheduler.getEpochMillis());
    scheduler.scheduleMillis(1_000, this::sendBatchesRepeatedly);
  }

  private void sendRows(ProducerHeaders producer, RowBatch rows, Runnable replyListener) {
    Callback<IngestReply> callback = Callback.of(_ -> replyListener.run(), _ -> {});
    gateway
        .getIngestService()
        .ingestBatch(job.getId(), new BatchRequest(producer, 0), rows, callback);
  }

  private RowBatch createRows(long timeMillis, int rowCount) {
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.range(0, rowCount)
                .mapToObj(item -> List.of(item, drawValue(), drawValue(), drawValue(), timeMillis))
                .toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    return rows;
  }

  private long drawValue() {
    return scheduler.getRandom().nextLong();
  }
}
