package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The root's rack loses two thirds of its CPU time, in pauses that are too short for a hedge. */
class SlowWorkerTest {
  private static final int WORKER_COUNT = 24;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers =
      IntStream.range(0, WORKER_COUNT)
          .mapToObj(
              index ->
                  cluster.startProcess(
                      "worker-" + index, Role.WORKER, "rack-" + index % 6, WorkerNode::new))
          .toList();
  private final JobState job = CountingJob.submitJob(scheduler, gateway, WORKER_COUNT);
  private final ClusterState state = gateway.getMember().getControlClient().getState();

  @Test
  void movesRolesAndDuplicatesPartitionsUntilRackRecovers() {
    runJob(5_000, "");
    String slowRack = getRoot().primary().rack();

    runJob(35_000, slowRack);

    assertThat(state.listMembers(Role.WORKER))
        .allMatch(worker -> state.isSlow(worker) == worker.rack().equals(slowRack));
    assertThat(List.of(getRoot().primary(), getRoot().standby())).noneMatch(state::isSlow);
    assertThat(listStandbys()).noneMatch(state::isSlow);
    assertThat(countRunningPartitions()).isEqualTo(WORKER_COUNT + 4);
    Assignment root = getRoot();
    List<NodeIdentity> standbys = listStandbys();

    runJob(95_000, "");

    assertThat(countRunningPartitions()).isEqualTo(WORKER_COUNT);
    assertThat(getRoot()).isEqualTo(root);
    assertThat(listStandbys()).isEqualTo(standbys);
    assertThat(job.listRecoveries()).isEmpty();
  }

  @Test
  void movesNothingAfterOnePause() {
    runJob(5_000, "");
    Assignment root = getRoot();

    workers.stream()
        .filter(worker -> worker.getIdentity().equals(root.primary()))
        .forEach(worker -> worker.pauseProcess(2_000));
    runJob(25_000, "");

    assertThat(getRoot()).isEqualTo(root);
    assertThat(countRunningPartitions()).isEqualTo(WORKER_COUNT);
  }

  private void runJob(long durationMillis, String slowRack) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 90) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      workers.stream()
          .filter(worker -> worker.getIdentity().rack().equals(slowRack))
          .forEach(worker -> worker.pauseProcess(60));
      scheduler.runFor(90);
    }
  }

  private Assignment getRoot() {
    return job.getMergerAssignment(job.getMergeTree().getRoot());
  }

  private List<NodeIdentity> listStandbys() {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(job::getAssignment)
        .map(Assignment::standby)
        .toList();
  }

  private int countRunningPartitions() {
    return workers.stream().mapToInt(each -> each.getAgent().getMetrics().partitionCount()).sum();
  }
}
