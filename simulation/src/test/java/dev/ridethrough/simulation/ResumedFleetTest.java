package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All workers of a large job are paused for a minute, and resume within 2 s of each other. */
class ResumedFleetTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers =
      IntStream.range(0, 40)
          .mapToObj(
              index ->
                  cluster.startProcess(
                      "worker-" + index, Role.WORKER, "rack-" + index % 10, WorkerNode::new))
          .toList();
  private final JobState job = CountingJob.submitJob(scheduler, gateway, 200);

  @Test
  void startsNoHedgesWhileWorkersResume() {
    runJob(25_000);
    long hedgeCount = countHedges();
    workers.forEach(worker -> worker.pauseProcess(60_000 + scheduler.getRandom().nextLong(2_000)));

    runJob(70_000);

    assertThat(countHedges()).isEqualTo(hedgeCount);
    assertThat(job.findUnfinishedStartMillis()).isGreaterThan(scheduler.getEpochMillis() - 3_000);
  }

  private long countHedges() {
    return workers.stream().mapToLong(worker -> worker.getAgent().getMetrics().hedgeCount()).sum();
  }

  private void runJob(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      scheduler.runFor(250);
    }
  }
}
