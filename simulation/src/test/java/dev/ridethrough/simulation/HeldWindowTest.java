package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Live 10-second windows that a named producer keeps open beyond their deadline. */
class HeldWindowTest {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        watermark_delay: %ds
        producer_timeout: 5m
        partitions: 1
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_end
      """;
  private static final long START_MILLIS = Scheduler.START_EPOCH_MILLIS;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final SimulatedProcess<GatewayNode> gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
  private JobState job;
  private long nextSequence;

  @Test
  void publishesHeldWindowWithRecordsAsUnavailableWithoutClosingIt() {
    startJob(0);

    runUntilSecond(30 + 15);

    ServedResult held = findResult(30).orElseThrow();
    assertThat(held.version().status()).isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(held.version().isOpen()).isTrue();
    assertThat(held.decodeResult().reason()).contains("meter-1");
    assertThat(postRow(29).acceptedCount()).isOne();
    postRow(44);
    postRow(45);
    runUntilSecond(48);
    assertThat(findResult(30).orElseThrow().version().status()).isEqualTo(ResultStatus.EXACT);
    assertClosedSoonAfter(30, 45);
  }

  /** The second row of a backlog moves the watermark, and the first does not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void publishesWindowsThatProducerWithBacklogHasNotReached(int rowCount) {
    startJob(0);
    runUntilSecond(60);
    IntStream.range(0, rowCount).forEach(index -> postRow(26 + index));

    runUntilSecond(60 + 15);

    assertThat(findResult(60).orElseThrow().version().status()).isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(findResult(70)).isEmpty();
    postRow(74);
    postRow(75);
    runUntilSecond(78);
    assertThat(findResult(60).orElseThrow().version().status()).isEqualTo(ResultStatus.EXACT);
    assertClosedSoonAfter(60, 75);
  }

  @Test
  void replacesOpenVersionOfEmptyWindowWithExactOneWithoutGroups() {
    startJob(0);
    runUntilSecond(60);
    postRow(26);
    runUntilSecond(75);
    ServedResult held = findResult(50).orElseThrow();

    postRow(74);
    postRow(75);
    runUntilSecond(78);

    ServedResult closed = findResult(50).orElseThrow();
    assertThat(held.version().isOpen()).isTrue();
    assertThat(closed.version().version()).isGreaterThan(held.version().version());
    assertThat(closed.version().revision().isFinal()).isTrue();
    assertThat(closed.decodeResult().groups()).isEmpty();
  }

  @Test
  void publishesNoEmptyWindowOfIdleProducer() {
    startJob(0);

    runUntilSecond(100);

    assertThat(findResult(40)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A silent producer's window gets no version before its first record",
      withExceptions = AssertionError.class)
  void publishesWindowOfSilentProducerByItsDeadline() {
    startJob(0);
    runUntilSecond(40 + 15);
    Optional<ServedResult> resultAtDeadline = findResult(40);

    assertThat(postRow(35).acceptedCount()).isOne();
    assertThat(resultAtDeadline).isPresent();
  }

  @Test
  void publishesNoWindowEarlyByClockOfOneGateway() {
    startJob(0);
    runUntilSecond(60);
    postRow(26);

    gateway.getClock().setSkewMillis(3_600_000);
    runUntilSecond(65);

    assertThat(findResult(50)).isPresent();
    assertThat(findResult(60)).isEmpty();
    assertThat(findResult(100)).isEmpty();
  }

  @Test
  void countsDeadlineFromEndOfLongWatermarkDelay() {
    startJob(20);

    runUntilSecond(30 + 20 + 12);
    assertThat(findResult(30)).isEmpty();

    runUntilSecond(30 + 20 + 15);
    assertThat(findResult(30)).isPresent();
  }

  /** No close follows the change to live mode, which workers need for their backups. */
  @Test
  void publishesFirstWindowThatIsHeldAfterBackfill() {
    cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
    job =
        CountingJob.submitJobFile(
            scheduler, gateway.getAgent(), JOB_FILE.formatted(0).replace("'10'", "'100'"));
    // The window is from second 10 to second 110.
    runUntilSecond(90);
    postRow(11);
    postRow(12);
    runUntilSecond(95);
    postRow(94);
    postRow(95);

    runUntilSecond(110 + 15);

    assertThat(gateway.getAgent().getIngestService().findStatus(job.getId()).orElseThrow().mode())
        .isEqualTo(IngestStatus.Mode.LIVE);
    assertThat(job.isLive()).isTrue();
    assertThat(findResult(110)).isPresent();
  }

  @Test
  void publishesClosedWindowByItsDeadlineIfClockOfLogIsAhead() {
    SimulatedProcess<WorkerNode> worker = startJob(0);
    worker.killProcess();
    cluster.getBroker().getClock().setSkewMillis(40_000);
    runUntilSecond(32);
    postRow(31);
    postRow(32);

    runUntilSecond(30 + 12);
    assertThat(findResult(30)).isEmpty();

    runUntilSecond(30 + 15);
    assertThat(findResult(30)).isPresent();
  }

  @Test
  void publishesWindowWhoseOnlyRowCameAfterTheCloseOfAShorterWindow() {
    String jobFile =
        JOB_FILE
            .formatted(0)
            .replace("partitions: 1", "partitions: 1\n  mode: live\n  allowed_lateness: 1m");
    String shortQuery =
        jobFile
            .substring(jobFile.indexOf("  counts:"))
            .replace("counts", "short")
            .replace("'10'", "'2'");
    job = CountingJob.submitJobFile(scheduler, gateway.getAgent(), jobFile + shortQuery);
    runUntilSecond(25);
    assertThat(postRow(21).acceptedCount()).isOne();

    runUntilSecond(30 + 15);

    assertThat(findResult(30).orElseThrow().version().status()).isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(findResult(20)).isEmpty();
  }

  /** The producer sends a current row each second, and stops after second 25. */
  private SimulatedProcess<WorkerNode> startJob(int watermarkDelaySeconds) {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
    job =
        CountingJob.submitJobFile(
            scheduler, gateway.getAgent(), JOB_FILE.formatted(watermarkDelaySeconds));
    for (int second = 5; second <= 25; second++) {
      runUntilSecond(second);
      postRow(second);
    }
    assertThat(job.isLive()).isTrue();
    return worker;
  }

  private void runUntilSecond(long second) {
    scheduler.runFor(second * 1_000 - scheduler.getElapsedMillis());
  }

  private IngestReply postRow(long second) {
    BatchRequest request =
        new BatchRequest(new ProducerHeaders("meter-1", nextSequence++, null), second);
    RowBatch rows =
        RowBatch.fromRows(job.getPlan(), List.of(List.of(1L, START_MILLIS + second * 1_000)));
    return CountingJob.waitForResult(
        scheduler,
        callback ->
            gateway
                .getAgent()
                .getIngestService()
                .ingestBatch(job.getId(), request, rows, callback));
  }

  private Optional<ServedResult> findResult(long endSecond) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), 0);
    List<ServedResult> results =
        CountingJob.waitForResult(
            scheduler,
            callback ->
                gateway.getAgent().getResultService().listLatestResults(query, 1_000, callback));
    return results.stream()
        .filter(result -> result.version().windowEndMillis() == START_MILLIS + endSecond * 1_000)
        .findFirst();
  }

  private void assertClosedSoonAfter(long endSecond, long closeSecond) {
    assertThat(findResult(endSecond).orElseThrow().version().closedAtMillis() - START_MILLIS)
        .isBetween(closeSecond * 1_000, closeSecond * 1_000 + 2_000);
  }
}
