package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Workers whose partials reach their limit, because windows cannot finish. */
class RetainedPartialsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final SimulatedProcess<WorkerNode> worker =
      cluster.startProcess("worker", Role.WORKER, "rack-0", WorkerNode::new);

  @Test
  void replaysAfterTakeoverWhileBackfillIsPaused() {
    worker.setHeapBytes(8 << 20);
    var failedWorker = cluster.startProcess("failed", Role.WORKER, "rack-1", WorkerNode::new);
    JobState job = submitJob();
    Runnable endOutage = startResultsOutage(job);
    LongStream.range(0, 30).forEach(second -> postRows(job, second * 1_000, 500));

    // The worker then reads consecutive seals, so that its time slice ends within one.
    worker.getLog().setBlockedReads(Set.of(ReadClass.LIVE));
    LongStream.range(30, 300).forEach(second -> postRows(job, second * 1_000, 500));
    worker.getLog().setBlockedReads(Set.of());
    scheduler.runFor(2_000);
    failedWorker.killProcess();
    scheduler.runFor(2_000);
    endOutage.run();

    assertFinishedThrough(job, 298_000);
  }

  @Test
  void boundsPartialsOfLiveJobWhoseWindowsCannotFinish() {
    long heapBytes = 1 << 20;
    worker.setHeapBytes(heapBytes);
    JobState job = submitJob();
    Runnable endOutage = startResultsOutage(job);
    for (int index = 0; index < 150; index++) {
      postRows(job, scheduler.getEpochMillis(), 1_000);
    }
    assertThat(job.isLive()).isTrue();
    assertThat(worker.getAgent().getMetrics().stateBytes()).isLessThan(heapBytes / 2);

    endOutage.run();
    assertFinishedThrough(job, scheduler.getEpochMillis());
  }

  @Test
  void boundsMergerWhileOneInputLags() {
    long heapBytes = 256 << 10;
    List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>(List.of(worker));
    for (int index = 1; index < 8; index++) {
      workers.add(
          cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new));
    }
    JobState job = CountingJob.submitJob(scheduler, gateway, workers.size());
    workers.forEach(process -> process.setHeapBytes(heapBytes));
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    var laggingWorker =
        workers.stream().filter(process -> !process.getIdentity().equals(root)).findFirst().get();

    laggingWorker.getLog().setBlockedReads(Set.of(ReadClass.LIVE, ReadClass.REPLAY));
    LongStream.range(0, 300).forEach(second -> postRows(job, second * 1_000, 300));
    assertThat(workers)
        .allSatisfy(
            process ->
                assertThat(process.getAgent().getMetrics().stateBytes()).isLessThan(heapBytes / 2));

    laggingWorker.getLog().setBlockedReads(Set.of());
    assertFinishedThrough(job, 298_000);
  }

  @Test
  void boundsBatchesInFlightToMergerThatDoesNotAnswer() {
    long heapBytes = 1 << 20;
    var other = cluster.startProcess("other", Role.WORKER, "rack-1", WorkerNode::new);
    JobState job = CountingJob.submitJob(scheduler, gateway, 2);
    List.of(worker, other).forEach(process -> process.setHeapBytes(heapBytes));
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    var merger = worker.getIdentity().equals(root) ? worker : other;
    Set<Long> sequences = new HashSet<>();
    merger.setHandler(
        Channel.MERGE,
        (_, bytes) -> {
          if (MergeMessage.decodeMessage(bytes) instanceof MergeMessage.Delivery delivery) {
            sequences.add(delivery.sequence());
          }
        });

    LongStream.range(0, 300).forEach(second -> postRows(job, second * 1_000, 300));

    // Each of the two senders counts at least 256 bytes a batch, and adds one oldest and one last.
    assertThat(sequences).hasSizeBetween(2, (int) (heapBytes / 32 / 256) + 4);
  }

  private JobState submitJob() {
    return CountingJob.submitJob(scheduler, gateway, 48);
  }

  private Runnable startResultsOutage(JobState job) {
    return cluster.getBroker().addOutage(Topics.getResults(job.getId())::equals);
  }

  private void postRows(JobState job, long timeMillis, long durationMillis) {
    CountingJob.postRows(gateway, job, timeMillis);
    scheduler.runFor(durationMillis);
  }

  private void assertFinishedThrough(JobState job, long endMillis) {
    scheduler.runUntil(() -> job.getFinishedEnds(0).findFirstAbsent(1) > endMillis, 300_000);
    assertThat(job.getFinishedEnds(0).findFirstAbsent(1)).isGreaterThan(endMillis);
  }
}
