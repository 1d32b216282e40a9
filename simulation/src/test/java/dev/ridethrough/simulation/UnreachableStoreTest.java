package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.simulation.fault.BrokerFleet;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block counts as missing only if two of the three stores lack it. */
final class UnreachableStoreTest {
  private static final long WINDOW_END_MILLIS = 1_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final BrokerFleet fleet = new BrokerFleet(cluster, 3);
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final SimulatedProcess<WorkerNode> worker = startWorker();
  private final JobState job;

  UnreachableStoreTest() {
    scheduler.runFor(5_000);
    job = CountingJob.submitJob(scheduler, gateway, 1);
  }

  @Test
  void reportsNoMissingInputIfOnlyReachableStoreLacksBlock() {
    Runnable reconnectWorker = blockLinks("worker", "broker-0", "broker-2");
    Runnable reconnectBroker = blockLinks("broker-1", "broker-0", "broker-2");
    Runnable reconnectGateway = blockLinks("gateway", "broker-1");
    CountingJob.postRows(gateway, job, 0);
    scheduler.runFor(2_000);
    reconnectGateway.run();
    closeWindow();
    scheduler.runFor(2_000);
    assertThat(isWindowFinished()).isFalse();

    // The worker can append to the control topic before its replay can read the block.
    cluster.getBroker().setReplayBlocked(true);
    reconnectBroker.run();
    reconnectWorker.run();
    assertThat(scheduler.runUntil(this::hasLostPane, 40_000)).as("missing input").isFalse();

    cluster.getBroker().setReplayBlocked(false);
    assertThat(scheduler.runUntil(this::isWindowFinished, 2_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"broker-0,false", "broker-1,false", "broker-2,false", "broker-1,true"})
  void reportsLostBlockWhileBrokerIsUnreachable(String brokerId, boolean restartsWorker) {
    postAndEraseBlock();
    blockLinks(brokerId, "broker-0", "broker-1", "broker-2", "gateway", "worker");
    scheduler.runFor(5_000);

    if (restartsWorker) {
      worker.killProcess();
    }
    closeWindow();
    if (restartsWorker) {
      startWorker();
    }

    assertThat(scheduler.runUntil(this::hasLostPane, 10_000)).as("missing input").isTrue();
    assertThat(scheduler.runUntil(() -> !hasLostPane() || isWindowFinished(), 40_000)).isFalse();
  }

  @Test
  void reportsLostBlockOnceSecondStoreIsReachable() {
    postAndEraseBlock();
    blockLinks("broker-0", "broker-1", "broker-2", "gateway", "worker");
    scheduler.runFor(5_000);
    Runnable reconnectWorker = blockLinks("worker", "broker-2");
    closeWindow();
    scheduler.runFor(2_000);
    assertThat(hasLostPane()).isFalse();

    reconnectWorker.run();

    assertThat(scheduler.runUntil(this::hasLostPane, 5_000)).as("missing input").isTrue();
  }

  /** The scan has read a quorum, but has dropped blocks that waited for their commit. */
  @Test
  void reportsNoMissingInputIfDroppedBlocksCannotBeReadAgain() {
    worker.killProcess();
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            new Random(1).longs(400_000).mapToObj(item -> List.of(item, 0L)).toList());
    CountingJob.<IngestReply>waitForResult(
        scheduler,
        callback ->
            gateway
                .getIngestService()
                .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback));
    closeWindow();
    SimulatedProcess<WorkerNode> smallWorker = startWorker();
    smallWorker.setHeapBytes(16 << 20);
    assertThat(scheduler.runUntil(() -> smallWorker.getAgent().getMetrics().liveRows() > 0, 10_000))
        .isTrue();
    scheduler.runFor(10);

    smallWorker.getLog().setBlockedReadPartitions(Set.of(Topics.getInput(job.getId(), 0)));
    assertThat(scheduler.runUntil(this::hasLostPane, 20_000)).as("missing input").isFalse();
    assertThat(isWindowFinished()).isFalse();

    smallWorker.getLog().setBlockedReadPartitions(Set.of());
    assertThat(scheduler.runUntil(this::isWindowFinished, 60_000)).isTrue();
  }

  private void postAndEraseBlock() {
    Runnable reconnectWorker = blockLinks("worker", "broker-0", "broker-1", "broker-2");
    CountingJob.postRows(gateway, job, 0);
    scheduler.runFor(500);
    fleet.eraseAllBlockStores();
    reconnectWorker.run();
    scheduler.runFor(10_000);
  }

  private SimulatedProcess<WorkerNode> startWorker() {
    return cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
  }

  /** Drops messages in both directions until the returned action is run. */
  private Runnable blockLinks(String nodeId, String... peerIds) {
    List<String> peers = List.of(peerIds);
    return cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) ->
                (sender.id().equals(nodeId) && peers.contains(receiver.id()))
                    || (receiver.id().equals(nodeId) && peers.contains(sender.id())));
  }

  private void closeWindow() {
    gateway
        .getIngestService()
        .closeWindows(job.getId(), WINDOW_END_MILLIS, Callback.ignoreOutcome());
    assertThat(scheduler.runUntil(() -> job.getClosedTimeMillis() > 0, 5_000)).isTrue();
  }

  private boolean hasLostPane() {
    return job.findLostPanes().hasAny();
  }

  private boolean isWindowFinished() {
    return job.getFinishedEnds(0).containsTime(WINDOW_END_MILLIS);
  }
}
