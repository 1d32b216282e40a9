package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of three workers cannot read the input of some of two live jobs. */
class OverlappingStallsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers =
      IntStream.range(0, 3)
          .mapToObj(
              index ->
                  cluster.startProcess(
                      "worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new))
          .toList();
  private final JobState first = CountingJob.submitJob(scheduler, gateway, 3);
  private final JobState second = submitSecondJob();

  @Test
  void keepsWorkerWhoseJobsEachStallOnlyBriefly() {
    runJobs(20_000);

    for (int round = 0; round < 6; round++) {
      runJobs(300, first);
      runJobs(1_700, first, second);
      runJobs(300, second);
      runJobs(1_700, first, second);
    }

    assertThat(countEvictions()).isZero();
  }

  @Test
  void evictsWorkerOnWhichOneJobStallsForLong() {
    runJobs(20_000);

    for (int round = 0; round < 6; round++) {
      runJobs(2_000, first, second);
      runJobs(500, second);
    }

    assertThat(countEvictions()).isPositive();
  }

  private long countEvictions() {
    return gateway.getMember().getControlClient().getState().getFalseSuspicionCount();
  }

  private JobState submitSecondJob() {
    String jobFile = CountingJob.formatJobFile(3).replace("name: job", "name: second");
    gateway.submitJob(
        jobFile, JobPlanner.planJob(jobFile, new ClusterSize(1, 1)), Callback.ignoreOutcome());
    scheduler.runFor(3_000);
    return gateway.getMember().getControlClient().getState().findJob("second");
  }

  private void runJobs(long durationMillis, JobState... stalledJobs) {
    workers
        .getFirst()
        .getLog()
        .setBlockedReadPartitions(
            Stream.of(stalledJobs)
                .flatMap(
                    job ->
                        IntStream.range(0, job.getPlan().layout().logPartitionCount())
                            .mapToObj(index -> Topics.getInput(job.getId(), index)))
                .collect(Collectors.toSet()));
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      CountingJob.postRows(gateway, first, scheduler.getEpochMillis());
      CountingJob.postRows(gateway, second, scheduler.getEpochMillis());
      scheduler.runFor(100);
    }
  }
}
