package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A {@link CountingJob} on one input partition, whose windows all have the same row count. */
final class InputFaultFixture {
  /** Whether event times follow the clock. */
  enum Mode {
    LIVE,
    BACKFILL
  }

  private static final long WINDOW_MILLIS = 1_000;
  private static final int BLOCKS_PER_WINDOW = 4;
  private static final int ROWS_PER_WINDOW = 4 * BLOCKS_PER_WINDOW;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private SimulatedProcess<GatewayNode> gatewayProcess = startGateway();
  private GatewayNode gateway = gatewayProcess.getAgent();
  private final Mode mode;
  private final JobState job;
  private final LogPartition inputPartition;
  private final List<Long> windowEnds = new ArrayList<>();
  private SimulatedProcess<WorkerNode> worker = startWorker();

  /** Starts the job, and finishes its first windows without a fault. */
  InputFaultFixture(Mode mode) {
    this(mode, _ -> {});
  }

  InputFaultFixture(Mode mode, Consumer<SimulatedBroker> brokerSetup) {
    brokerSetup.accept(cluster.getBroker());
    this.mode = mode;
    job = CountingJob.submitJob(scheduler, gateway, 1);
    assertThat(job.getPlan().layout().logPartitionCount()).isEqualTo(1);
    inputPartition = Topics.getInput(job.getId(), 0);
    postAndCloseWindows(5);
    assertExactWithin(5_000);
    assertThat(job.isLive()).isEqualTo(mode == Mode.LIVE);
  }

  StoredPartition getInput() {
    return cluster.getBroker().findPartition(inputPartition);
  }

  /** Calls {@code listener} with each new block before any read, until the result is run. */
  Runnable addBlockListener(Consumer<LogRecord> listener) {
    return addInputListener(Block.class, listener);
  }

  /** Calls {@code listener} with each new seal before any read, until the result is run. */
  Runnable addSealListener(Consumer<LogRecord> listener) {
    return addInputListener(Manifest.class, listener);
  }

  void appendCopy(LogRecord record) {
    cluster.getBroker().appendRecord(inputPartition, record.timestampMillis(), record.value());
  }

  void setReadsBlocked(boolean blocked) {
    worker.getLog().setBlockedReadPartitions(blocked ? Set.of(inputPartition) : Set.of());
  }

  /** Replaces the only worker, so that no state and no backup survives. */
  void restartWorker() {
    worker.killProcess();
    worker = startWorker();
  }

  /** Starts another worker, and returns the first, which keeps running. */
  SimulatedProcess<WorkerNode> addWorker() {
    SimulatedProcess<WorkerNode> first = worker;
    worker = cluster.startProcess("second-worker", Role.WORKER, "rack-2", WorkerNode::new);
    return first;
  }

  /** Discards the query, and defines it again with another column name. */
  void redefineQuery() {
    String jobFile = job.getSourceText();
    JobUpdate update =
        UpdatePlanner.planUpdate(
            jobFile, job.getPlan(), jobFile.replace("row_count", "total"), Set.of("counts"));
    CountingJob.<JobState>waitForResult(
        scheduler, callback -> gateway.updateJob(job.getId(), update, callback));
  }

  boolean hasLostPanes() {
    return !job.getLostPanesByPartition().isEmpty();
  }

  void runFor(long durationMillis) {
    scheduler.runFor(durationMillis);
  }

  /** Fills the next window, which is still open on return, and returns its blocks. */
  List<LogRecord> postWindow() {
    List<LogRecord> blocks = postRepeatableWindow();
    assertThat(blocks).hasSize(BLOCKS_PER_WINDOW);
    return blocks;
  }

  /** Like {@link #postWindow}, but the gateway may append a block again after a void commit. */
  List<LogRecord> postRepeatableWindow() {
    scheduler.runFor(Math.floorMod(-scheduler.getEpochMillis(), WINDOW_MILLIS));
    long startMillis =
        mode == Mode.LIVE ? scheduler.getEpochMillis() : windowEnds.size() * WINDOW_MILLIS;
    windowEnds.add(startMillis + WINDOW_MILLIS);
    List<LogRecord> blocks = new ArrayList<>();
    Runnable removeListener = addBlockListener(blocks::add);
    for (int index = 0; index < BLOCKS_PER_WINDOW; index++) {
      CountingJob.postRows(gateway, job, startMillis + index * 200L);
      scheduler.runFor(200);
    }
    removeListener.run();
    assertThat(blocks).hasSizeGreaterThanOrEqualTo(BLOCKS_PER_WINDOW);
    return blocks;
  }

  void postAndCloseWindows(int windowCount) {
    for (int index = 0; index < windowCount; index++) {
      postWindow();
    }
    closeWindows();
  }

  void closeWindows() {
    scheduler.runFor(WINDOW_MILLIS);
    gateway
        .getIngestService()
        .closeWindows(job.getId(), getLastWindowEnd(), Callback.ignoreOutcome());
    scheduler.runFor(500);
  }

  long getLastWindowEnd() {
    return windowEnds.getLast();
  }

  /** Asserts that all windows but {@code excludedEnds} become exact, and that those do not. */
  void assertExactWithin(long timeoutMillis, Long... excludedEnds) {
    long deadlineMillis = scheduler.getElapsedMillis() + timeoutMillis;
    while (!List.of(excludedEnds).containsAll(listInexactEnds())
        && scheduler.getElapsedMillis() < deadlineMillis) {
      scheduler.runFor(200);
    }
    assertThat(listInexactEnds()).as("ends of inexact windows").containsExactly(excludedEnds);
  }

  /** Returns the results by window end, and asserts that every exact one has the right count. */
  Map<Long, WindowResult> readResults() {
    CompletableFuture<List<ServedResult>> page = new CompletableFuture<>();
    gateway
        .getResultService()
        .listLatestResults(
            new QueryHandle(job.getId(), job.getPlan(), 0),
            1_000,
            Callback.of(page::complete, page::completeExceptionally));
    assertThat(scheduler.runUntil(page::isDone, 5_000)).isTrue();
    Map<Long, WindowResult> results = new TreeMap<>();
    for (ServedResult served : page.join()) {
      WindowResult result = served.decodeResult();
      results.put(result.windowEndMillis(), result);
      if (result.status() == ResultStatus.EXACT) {
        assertThat(result.groups())
            .as("exact row_count of windowEndMillis=%d", result.windowEndMillis())
            .flatMap(WindowResult.Group::rows)
            .map(row -> ((BigDecimal) row.values().getLast()).intValueExact())
            .containsExactly(ROWS_PER_WINDOW);
      }
    }
    return results;
  }

  private List<Long> listInexactEnds() {
    Map<Long, WindowResult> results = readResults();
    return windowEnds.stream()
        .filter(end -> !results.containsKey(end) || results.get(end).status() != ResultStatus.EXACT)
        .toList();
  }

  private Runnable addInputListener(Class<?> recordType, Consumer<LogRecord> listener) {
    InputRecordCodec codec = new InputRecordCodec(job.getPlan());
    return cluster
        .getBroker()
        .addAppendListener(
            (partition, record) -> {
              if (partition.equals(inputPartition)
                  && recordType.isInstance(codec.decodeRecord(record.value()))) {
                listener.accept(record);
              }
            });
  }

  private SimulatedProcess<WorkerNode> startWorker() {
    return cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
  }

  private SimulatedProcess<GatewayNode> startGateway() {
    return cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
  }
}
