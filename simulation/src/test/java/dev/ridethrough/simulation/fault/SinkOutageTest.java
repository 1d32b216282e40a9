package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.SinkFeed;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A live job on the production brokers, whose results cannot expire until its sink returns. */
class SinkOutageTest {
  private static final String JOB_FILE =
      """
      name: clicks
      source: {name: events, columns: {id: VARCHAR, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      error_budget: 0
      results: {retention: 10s, kafka: {topic: output}}
      queries:
        totals:
          sql: >
            SELECT window_end, id, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end, id
      """
          + createSmallQueries();
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private static final long RESERVED_DISK_BYTES = 128L << 20;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final BrokerFleet brokers = new BrokerFleet(cluster, 3);
  private final Set<Long> acknowledgedEnds = new TreeSet<>();
  private final Set<Long> deliveredEnds = new TreeSet<>();
  private SimulatedProcess<GatewayNode> gateway = startGateway();
  private QueryHandle query;
  private SinkPosition sinkPosition;

  @BeforeEach
  void submitJob() {
    cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
    scheduler.runFor(5_000);
    UUID jobId = callGateway((node, callback) -> node.submitJob(JOB_FILE, PLAN, callback));
    query = new QueryHandle(jobId, PLAN, 0);
  }

  @Test
  void namesTheSinkWhenTheIndexIsFullAndResumesWhenItReturns() {
    gateway.getMemoryPool().setCapacityBytes(20_000);
    for (int second = 0; second < 60; second++) {
      postRowsAndWait(1);
    }
    assertThat(postRowsAndWait(1)).isFalse();
    assertThat(getIngest().findRejections(query.jobId()).orElseThrow().findLastRefusal().message())
        .contains("repair a failing sink");

    runSink(15);

    assertThat(postRowsAndWait(1)).isTrue();
    runSink(5);
    assertThat(deliveredEnds).containsAll(acknowledgedEnds);
  }

  @Test
  void freesAFullDiskWhenTheSinkReturns() {
    for (int second = 0; second < 40; second++) {
      postRowsAndWait(600);
    }
    // The deficit exceeds the Raft journal, so that only the 12 MB of results can cover it.
    for (BrokerMachine machine : brokers.listMachines()) {
      var disk = machine.getDisks().ordered();
      disk.setCapacityBytes(disk.getUsedBytes() + RESERVED_DISK_BYTES - 6_000_000);
    }
    scheduler.runFor(6_000);
    for (int second = 0; second < 5; second++) {
      postRowsAndWait(600);
    }
    scheduler.runFor(40_000);
    assertThat(
            gateway
                .getAgent()
                .getResultService()
                .summarizeQueries(query.jobId())
                .getFirst()
                .windowCount())
        .isLessThan(acknowledgedEnds.size());

    runSink(120);

    assertThat(deliveredEnds).containsAll(acknowledgedEnds);
  }

  @Test
  void servesResultsOnANewGatewayAfterATrimWithoutANewSnapshot() {
    for (int second = 0; second < 40; second++) {
      postRowsAndWait(100);
    }
    runSink(2);
    brokers
        .listMachines()
        .forEach(machine -> machine.getDisks().ordered().setCapacityBytes(100L << 20));
    scheduler.runFor(60_000);
    long usedBytes = brokers.listMachines().getFirst().getDisks().ordered().getUsedBytes();
    runSink(3);
    scheduler.runFor(90_000);
    assertThat(brokers.listMachines().getFirst().getDisks().ordered().getUsedBytes())
        .isLessThan(usedBytes - 500_000);
    List<Long> retainedEnds = listRetainedEnds();

    gateway.killProcess();
    gateway = startGateway();
    scheduler.runFor(5_000);

    assertThat(listRetainedEnds()).hasSizeBetween(5, 15).isEqualTo(retainedEnds);
  }

  /** With these, even the snapshot of an empty index exceeds what a full disk accepts. */
  private static String createSmallQueries() {
    return IntStream.range(0, 12)
        .mapToObj(
            index ->
                ("  count_%d: {sql: \"SELECT window_end, COUNT(*) AS row_count FROM"
                     + " TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY"
                     + " window_end\"}\n")
                    .formatted(index))
        .collect(Collectors.joining());
  }

  private SimulatedProcess<GatewayNode> startGateway() {
    return cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
  }

  /** Returns false if the gateway refuses the rows. Either way, a second passes. */
  private boolean postRowsAndWait(int rowCount) {
    long timeMillis = scheduler.getEpochMillis();
    boolean isAccepted = getIngest().registerRequest(query.jobId(), null, true).isEmpty();
    if (isAccepted) {
      RowBatch rows =
          RowBatch.fromRows(
              PLAN,
              LongStream.range(0, rowCount)
                  .mapToObj(id -> List.of(id + "x".repeat(500), timeMillis))
                  .toList());
      IngestReply reply =
          callGateway(
              (_, callback) ->
                  getIngest()
                      .ingestBatch(query.jobId(), new BatchRequest(null, 0), rows, callback));
      assertThat(reply.acceptedCount()).isEqualTo(rowCount);
      acknowledgedEnds.add(timeMillis / 1_000 * 1_000 + 1_000);
    }
    scheduler.runFor(1_000);
    return isAccepted;
  }

  /** Runs a session that commits one batch each second. */
  private void runSink(int seconds) {
    long endMillis = scheduler.getEpochMillis() + seconds * 1_000L;
    var state =
        new SinkTopicState(
            new UUID(1, 1),
            sinkPosition,
            SinkPosition.START,
            SinkPosition.START,
            Map.of(),
            false,
            false,
            List.of());
    SinkSubscription.Target target =
        callFeed((feed, callback) -> feed.openTarget("output", state, false, callback));
    SinkSubscription subscription = SinkSubscription.fromTargets(Map.of("output", target), null);
    while (scheduler.getEpochMillis() < endMillis) {
      subscription = commitBatch(subscription);
      scheduler.runFor(1_000);
    }
    var _ = pollBatch(subscription);
  }

  /** Commits up to 256 KiB of the next batch, so that some results stay unwritten for a while. */
  private SinkSubscription commitBatch(SinkSubscription subscription) {
    sinkPosition = subscription.position();
    long byteCount = 0;
    for (var write : pollBatch(subscription).writes()) {
      var result = write.result();
      var version = result.version();
      int queryIndex = result.query().queryIndex();
      sinkPosition = new SinkPosition(version.version(), queryIndex, version.windowEndMillis());
      if (queryIndex == 0 && version.status() == ResultStatus.EXACT) {
        deliveredEnds.add(version.windowEndMillis());
      }
      byteCount += version.byteCount();
      if (byteCount >= 256 << 10) {
        break;
      }
    }
    return subscription.moveTo(sinkPosition);
  }

  private SinkSubscription.Batch pollBatch(SinkSubscription subscription) {
    return callFeed((feed, callback) -> feed.pollSubscription(subscription, callback));
  }

  private <T> T callFeed(BiConsumer<SinkFeed, Callback<T>> call) {
    return callGateway(
        (node, callback) ->
            node.getResultService()
                .callSinkFeed(query.jobId(), callback, feed -> call.accept(feed, callback)));
  }

  private List<Long> listRetainedEnds() {
    ResultPage page =
        callGateway(
            (node, callback) ->
                node.getResultService().listResults(query, 0, Long.MAX_VALUE, 100, callback));
    return page.results().stream().map(result -> result.decodeResult().windowEndMillis()).toList();
  }

  private IngestService getIngest() {
    return gateway.getAgent().getIngestService();
  }

  private <T> T callGateway(BiConsumer<GatewayNode, Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    gateway.submitTask(
        () ->
            call.accept(
                gateway.getAgent(),
                Callback.of(outcome::complete, outcome::completeExceptionally)));
    assertThat(scheduler.runUntil(outcome::isDone, 60_000)).isTrue();
    return outcome.join();
  }
}
