package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeMessage.Acknowledgement;
import dev.ridethrough.core.merge.MergeMessage.Delivery;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.memory.JobMemory;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An outbox that has sent one batch for each window of a backlog. */
class PartialOutboxTest {
  private static final int WINDOW_COUNT = 500;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final JobState job = submitJob();
  private final List<OperatorPlan> operators = OperatorPlan.listOperators(job.getPlan());
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Set<Integer> visitedWindowIndexes = new TreeSet<>();
  private FinishedWindows finished = FinishedWindows.fromJob(job, operators);
  private PartialOutbox outbox;
  private List<Delivery> backlog;

  private final class Sender implements Agent, Transport {
    Sender(NodeEnvironment base) {
      ClusterMember member = new ClusterMember(base);
      outbox =
          new PartialOutbox(
              new NodeEnvironment(
                  base.identity(),
                  base.clock(),
                  base.random(),
                  base.log(),
                  this,
                  base.tasks(),
                  base.memory()),
              member.getControlClient(),
              member.getPeerMonitor(),
              new JobMemory(base.memory(), "job"),
              _ -> false);
    }

    @Override
    public int doWork() {
      return 0;
    }

    @Override
    public void setHandler(Channel channel, Handler handler) {}

    @Override
    public void sendMessage(String address, Channel channel, byte[] message) {
      if (MergeMessage.decodeMessage(message) instanceof Delivery delivery) {
        deliveries.add(delivery);
      }
    }
  }

  @BeforeEach
  void sendBacklog() {
    cluster.startProcess("sender", Role.WORKER, "rack", Sender::new);
    IntStream.range(0, WINDOW_COUNT).forEach(this::addBatch);
    backlog = sendDueBatches();
    assertThat(backlog).hasSize(WINDOW_COUNT);
    visitedWindowIndexes.clear();
  }

  @Test
  void visitsNoBatchBehindAFullLane() {
    backlog.forEach(delivery -> acknowledgeDelivery(delivery, false, 0));
    addBatch(WINDOW_COUNT);
    assertThat(sendDueBatches()).isEmpty();

    finishWindows(1);

    // The oldest window has its own lane.
    assertThat(sendDueBatches()).extracting(this::getWindowIndex).containsExactly(1, 2);
    assertThat(visitedWindowIndexes).containsExactly(0, 1, 2, WINDOW_COUNT);
    acknowledgeDelivery(backlog.get(2), true, 0);
    assertThat(sendDueBatches()).extracting(this::getWindowIndex).containsExactly(3);
  }

  @Test
  void dropsFinishedBatchesWithoutVisitingLaterOnes() {
    backlog.forEach(delivery -> acknowledgeDelivery(delivery, true, 0));
    long entryBytes = outbox.getUsage().getRetainedBytes() / WINDOW_COUNT;

    finishWindows(2);

    assertThat(sendDueBatches()).isEmpty();
    assertThat(outbox.getUsage().getRetainedBytes()).isEqualTo((WINDOW_COUNT - 2) * entryBytes);
    assertThat(visitedWindowIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void repeatsAProbeUntilItsAnswerAndEveryBatchForANewIncarnation() {
    backlog.forEach(delivery -> acknowledgeDelivery(delivery, true, 0));
    assertThat(sendDueBatches()).isEmpty();
    for (long delayMillis : List.of(5_100L, 1_100L)) {
      cluster.getScheduler().runFor(delayMillis);
      assertThat(sendDueBatches()).extracting(this::getWindowIndex).containsExactly(0);
    }

    acknowledgeDelivery(backlog.getFirst(), true, 1);

    assertThat(sendDueBatches()).hasSize(WINDOW_COUNT - 1);
  }

  private JobState submitJob() {
    var gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack", GatewayNode::new);
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    cluster.getScheduler().runFor(1_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    gateway.submitTask(
        () -> gateway.getAgent().submitJob(JOB_FILE, plan, Callback.ignoreOutcome()));
    cluster.getScheduler().runFor(5_000);
    CompletableFuture<JobState> outcome = new CompletableFuture<>();
    Callback<JobState> callback = Callback.of(outcome::complete, outcome::completeExceptionally);
    gateway.submitTask(() -> gateway.getAgent().findJob("job", callback));
    assertThat(cluster.getScheduler().runUntil(outcome::isDone, 60_000)).isTrue();
    return outcome.join();
  }

  /** Each read of the batch's window ends counts as a visit. */
  private void addBatch(int windowIndex) {
    List<TimeRange> ranges =
        new AbstractList<>() {
          @Override
          public TimeRange get(int index) {
            visitedWindowIndexes.add(windowIndex);
            return new TimeRange(windowIndex * 1_000L + 1, windowIndex * 1_000L + 1_001);
          }

          @Override
          public int size() {
            return 1;
          }
        };
    outbox.addBatch(
        null,
        job.getMergeTree().getLeafMerger(0),
        new PartialBatch(0, 0, new TimeRanges(ranges), true, List.of()));
  }

  private List<Delivery> sendDueBatches() {
    deliveries.clear();
    outbox.sendDueBatches(job, finished, false);
    return List.copyOf(deliveries);
  }

  private void acknowledgeDelivery(Delivery delivery, boolean isAccepted, long incarnation) {
    outbox.handleAcknowledgement(
        "merger",
        new Acknowledgement(
            job.getId(), delivery.sequence(), delivery.epoch(), isAccepted, incarnation));
  }

  private void finishWindows(int windowCount) {
    TimeRanges ends = TimeRanges.of(0, windowCount * 1_000L + 1);
    finished = new FinishedWindows(operators, List.of(ends), TimeRanges.EMPTY);
    outbox.handleJobChange(job, finished, true);
  }

  private int getWindowIndex(Delivery delivery) {
    return (int) (delivery.batch().getLastEndMillis() / 1_000) - 1;
  }
}
