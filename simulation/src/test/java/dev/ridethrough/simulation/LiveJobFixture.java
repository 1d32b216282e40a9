package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;

/** A live {@link CountingJob} with two leaf mergers and a root, on nine workers in three racks. */
final class LiveJobFixture {
  static final long WINDOW_MILLIS = 1_000;

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final GatewayNode gateway;
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  final JobState job;

  private final int rowCount;
  private final long firstRowMillis;

  LiveJobFixture(int partitionCount) {
    this(partitionCount, 4);
  }

  /** Posts {@code rowCount} rows for each window. */
  LiveJobFixture(int partitionCount, int rowCount) {
    this(partitionCount, rowCount, "");
  }

  LiveJobFixture(int partitionCount, int rowCount, String addedQueries) {
    this(partitionCount, rowCount, jobFile -> jobFile + addedQueries);
  }

  /** {@code jobEditor} changes the file of the {@link CountingJob}, which ends with its queries. */
  LiveJobFixture(int partitionCount, int rowCount, UnaryOperator<String> jobEditor) {
    this.rowCount = rowCount;
    cluster = new SimulatedCluster(1);
    scheduler = cluster.getScheduler();
    gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack-3", GatewayNode::new).getAgent();
    for (int index = 0; index < 9; index++) {
      workers.add(
          cluster.startProcess(
              "worker-" + index, Role.WORKER, "rack-" + index % 3, WorkerNode::new));
    }
    job =
        CountingJob.submitJobFile(
            scheduler,
            gateway,
            jobEditor.apply(CountingJob.formatJobFile(partitionCount))
                + "merge: {fan_in: %d}\n".formatted(partitionCount / 2));
    firstRowMillis = scheduler.getEpochMillis();
    postRowsRepeatedly();
    scheduler.runFor(10_000);
  }

  /** Returns a job that takes late rows, and therefore has no early merge. */
  static LiveJobFixture createWithLateness(int partitionCount) {
    return new LiveJobFixture(
        partitionCount,
        4,
        jobFile -> jobFile.replace("  event_time:", "  allowed_lateness: 1s\n  event_time:"));
  }

  SimulatedProcess<WorkerNode> getWorker(NodeIdentity identity) {
    return workers.stream().filter(worker -> worker.getIdentity().equals(identity)).findAny().get();
  }

  /** Calls {@code listener} with each merge message that is sent, and its size in bytes. */
  void setMergeListener(ObjIntConsumer<MergeMessage> listener) {
    cluster
        .getNetwork()
        .setSendListener(
            (channel, bytes) -> {
              if (channel == Channel.MERGE) {
                listener.accept(MergeMessage.decodeMessage(bytes), bytes.length);
              }
            });
  }

  /** Returns the end of a window whose close is due in 2 to 3 s. */
  long selectWindowEnd() {
    long closableMillis = scheduler.getEpochMillis() - getWatermarkDelayMillis();
    return Math.ceilDiv(closableMillis + 2_000, WINDOW_MILLIS) * WINDOW_MILLIS;
  }

  int countWindowsWithRows(long untilMillis) {
    return (int) Math.ceilDiv(untilMillis - firstRowMillis, WINDOW_MILLIS);
  }

  /** Runs {@code action} at {@code offsetMillis} from the time at which the close is due. */
  void scheduleAtClose(long endMillis, long offsetMillis, Runnable action) {
    long timeMillis = endMillis + getWatermarkDelayMillis() + offsetMillis;
    scheduler.scheduleMillis(timeMillis - scheduler.getEpochMillis(), action);
  }

  /** Checks the window's result, and returns its delay from the time at which the close is due. */
  long measureDelayMillis(long endMillis) {
    return measureDelayMillis(endMillis, rowCount);
  }

  long measureDelayMillis(long endMillis, int expectedRowCount) {
    assertThat(scheduler.runUntil(() -> findLatestEndMillis() >= endMillis, 30_000)).isTrue();
    long delayMillis = scheduler.getEpochMillis() - endMillis - getWatermarkDelayMillis();
    CompletableFuture<List<ServedResult>> page = new CompletableFuture<>();
    gateway
        .getResultService()
        .listLatestResults(
            new QueryHandle(job.getId(), job.getPlan(), 0),
            1,
            Callback.of(page::complete, page::completeExceptionally));
    scheduler.runUntil(page::isDone, 5_000);
    WindowResult result = page.resultNow().getFirst().decodeResult();
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    assertThat((BigDecimal) result.groups().getFirst().rows().getFirst().values().getLast())
        .isEqualByComparingTo(BigDecimal.valueOf(expectedRowCount));
    return delayMillis;
  }

  private long findLatestEndMillis() {
    ResultVersion latest =
        gateway.getResultService().summarizeQueries(job.getId()).getFirst().latest();
    return latest == null ? 0 : latest.windowEndMillis();
  }

  private long getWatermarkDelayMillis() {
    return job.getPlan().source().watermarkDelayMillis();
  }

  private void postRowsRepeatedly() {
    CountingJob.postRows(gateway, job, scheduler.getEpochMillis(), rowCount);
    scheduler.scheduleMillis(WINDOW_MILLIS, this::postRowsRepeatedly);
  }
}
