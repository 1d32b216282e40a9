package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Workers that answer their watchers, but cannot reach a peer, their input or the results topic.
 */
class PartialConnectivityTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers =
      List.of(
          cluster.startProcess("worker-1", Role.WORKER, "rack-1", WorkerNode::new),
          cluster.startProcess("worker-2", Role.WORKER, "rack-2", WorkerNode::new));
  private final JobState job = CountingJob.submitJob(scheduler, gateway, 4);
  private final LogPartition resultsPartition = Topics.getResults(job.getId());
  private final ClusterState state = gateway.getMember().getControlClient().getState();

  @Test
  void relaysThroughGatewayWhileWorkersCannotReachEachOther() {
    postLiveRows(20);
    cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) -> sender.role() == Role.WORKER && receiver.role() == Role.WORKER);

    postLiveRows(30);

    assertThat(measureUnfinishedMillis()).isLessThan(3_000);
    assertThat(state.getFalseSuspicionCount()).isZero();
  }

  @Test
  void movesPartitionsFromWorkerThatCannotReadItsInput() {
    postLiveRows(20);
    workers.getFirst().getLog().setBlockedReads(Set.of(ReadClass.LIVE, ReadClass.REPLAY));

    postLiveRows(10);
    assertThat(measureUnfinishedMillis()).isLessThan(2_000);

    postLiveRows(30);
    assertThat(measureUnfinishedMillis()).isLessThan(2_000);
    assertThat(state.getFalseSuspicionCount()).isEqualTo(1);
  }

  @Test
  void evictsNobodyWhenInputStallsForOneBrokerFailover() {
    postLiveRows(20);
    workers.forEach(worker -> worker.getLog().setBlockedReads(Set.of(ReadClass.LIVE)));
    postLiveRows(5);
    workers.forEach(worker -> worker.getLog().setBlockedReads(Set.of()));

    postLiveRows(10);

    assertThat(measureUnfinishedMillis()).isLessThan(2_000);
    assertThat(state.getFalseSuspicionCount()).isZero();
  }

  @Test
  void publishesThroughWatcherWhileRootCannotAppendResults() {
    postLiveRows(20);
    getRootWorker().getLog().setBlockedRequestPartitions(resultsPartition::equals);

    postLiveRows(4);
    assertThat(measureUnfinishedMillis()).isLessThan(2_000);

    postLiveRows(30);
    assertThat(measureUnfinishedMillis()).isLessThan(2_000);
    assertThat(state.getFalseSuspicionCount()).isZero();
  }

  @Test
  void publishesThroughGatewayWhileNoWorkerCanAppendResults() {
    postLiveRows(20);
    workers.forEach(
        worker -> worker.getLog().setBlockedRequestPartitions(resultsPartition::equals));

    postLiveRows(12);

    assertThat(measureUnfinishedMillis()).isLessThan(2_000);
    assertThat(state.getFalseSuspicionCount()).isZero();
  }

  @Test
  void stopsRelayingResultsOnceRootCanAppendAgain() {
    postLiveRows(20);
    getRootWorker().getLog().setBlockedRequestPartitions(resultsPartition::equals);
    postLiveRows(20);
    getRootWorker().getLog().setBlockedRequestPartitions(_ -> false);
    postLiveRows(2);
    List<ByteBuffer> records = captureResultRecords();

    postLiveRows(10);

    assertThat(records).hasSizeGreaterThanOrEqualTo(10).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 60})
  void evictsNobodyAndDuplicatesFewRecordsWhenResultsTopicIsDown(int outageSeconds) {
    postLiveRows(20);
    List<ByteBuffer> records = captureResultRecords();
    Runnable endOutage = cluster.getBroker().addOutage(resultsPartition::equals);
    postLiveRows(outageSeconds);
    assertThat(measureUnfinishedMillis()).isGreaterThan((outageSeconds - 1) * 1_000L);
    endOutage.run();

    postLiveRows(3);

    assertThat(measureUnfinishedMillis()).isLessThan(2_000);
    assertThat(state.getFalseSuspicionCount()).isZero();
    // One relayed append starts each second, and expires after 5 s.
    assertThat(records.size() - Set.copyOf(records).size()).isLessThanOrEqualTo(6);
  }

  private SimulatedProcess<WorkerNode> getRootWorker() {
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    return workers.stream()
        .filter(worker -> worker.getIdentity().equals(root))
        .findAny()
        .orElseThrow();
  }

  /** Returns a list that receives every later record of the results topic. */
  private List<ByteBuffer> captureResultRecords() {
    List<ByteBuffer> records = new ArrayList<>();
    cluster
        .getBroker()
        .addAppendListener(
            (partition, record) -> {
              if (partition.equals(resultsPartition)) {
                records.add(ByteBuffer.wrap(record.value()));
              }
            });
    return records;
  }

  private void postLiveRows(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      scheduler.runFor(1_000);
    }
  }

  /** Returns the age of the oldest window end that has no exact result. */
  private long measureUnfinishedMillis() {
    return scheduler.getEpochMillis() - job.getFinishedEnds(0).findFirstAbsent(1);
  }
}
