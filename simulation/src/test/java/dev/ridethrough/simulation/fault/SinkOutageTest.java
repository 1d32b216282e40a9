package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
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
  private StreamPosition sinkPosition;

  @BeforeEach
  void submitJob() {
    cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
    scheduler.runFor(5_000);
    UUID jobId = callGateway((node, callback) -> node.submitJob(JOB_FILE, PLAN, callback));
    query = new QueryHandle(jobId, PLAN, 0);
    sinkPosition = StreamPosition.ofFirstVersion(jobId);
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

  /** Polls up to 256 KiB of versions each second, and commits the position as a sink does. */
  private void runSink(int seconds) {
    long endMillis = scheduler.getEpochMillis() + seconds * 1_000L;
    while (scheduler.getEpochMillis() < endMillis) {
      Subscription subscription =
          callGateway(
              (node, callback) ->
                  node.getResultService().openSubscription(query, null, sinkPosition, callback));
      Subscription.Batch batch =
          callGateway(
              (node, callback) -> node.getResultService().pollSubscription(subscription, callback));
      for (var result : batch.results()) {
        sinkPosition = sinkPosition.advanceTo(result.version());
        if (result.version().status() == ResultStatus.EXACT) {
          deliveredEnds.add(result.version().windowEndMillis());
        }
      }
      gateway
          .getAgent()
          .getResultService()
          .recordSinkPosition(new Subscription(query, 0, sinkPosition));
      for (int queryIndex = 1; queryIndex < PLAN.queries().size(); queryIndex++) {
        QueryHandle smallQuery = new QueryHandle(query.jobId(), PLAN, queryIndex);
        Subscription latest =
            callGateway(
                (node, callback) ->
                    node.getResultService().openSubscription(smallQuery, null, null, callback));
        gateway.getAgent().getResultService().recordSinkPosition(latest);
      }
      scheduler.runFor(1_000);
    }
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
