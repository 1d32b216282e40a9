package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.RecordFragment;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedLog;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gateways that run only ingest, with one job, on a simulated log. Each row has a unique key. */
final class IngestFixture {
  /** A whole minute, one day before the simulation starts. */
  static final long HISTORY_MILLIS = Scheduler.START_EPOCH_MILLIS / 60_000 * 60_000 - 86_400_000;

  static final UUID JOB_ID = new UUID(1, 2);

  private static final String JOB_TEMPLATE =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        watermark_delay: 500ms
        partitions: 4
        %s
      error_budget: 0
      queries:
      """;

  private static final String QUERY_TEMPLATE =
      """
        count_%1$d:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '%1$d' SECOND))
            GROUP BY window_start, window_end
      """;

  record Gateway(ClusterMember member, IngestService service) implements Agent {
    ControlClient control() {
      return member.getControlClient();
    }

    @Override
    public int doWork() {
      return member.doWork() + service.doWork();
    }

    @Override
    public long getIdleIntervalMillis() {
      return service.getIdleIntervalMillis();
    }
  }

  /** The rows have the keys from {@code firstKey} on. */
  record Batch(@Nullable ProducerHeaders producer, long firstKey, List<Long> times) {}

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final JobPlan plan;
  private final Map<Integer, SimulatedProcess<Gateway>> gateways = new TreeMap<>();
  private long nextKey;
  private long appendCount;

  IngestFixture() {
    this(1, planJob("", 10));
  }

  IngestFixture(long seed, JobPlan plan) {
    this.plan = plan;
    cluster = new SimulatedCluster(seed);
    scheduler = cluster.getScheduler();
    cluster
        .getBroker()
        .addAppendListener(
            (partition, _) -> appendCount += partition.equals(Topics.CONTROL) ? 0 : 1);
    SimulatedLog log = startGateway(0).getLog();
    startGateway(1);
    List<TopicSpec> topics = Topics.listJobTopics(JOB_ID, plan.layout().logPartitionCount());
    this.<Integer>awaitResult(callGateway(0, (_, callback) -> log.createTopics(topics, callback)));
    scheduler.runFor(200);
    appendControlRecord(new ControlRecord.JobSubmitted(JOB_ID, "", plan));
    scheduler.runFor(200);
  }

  static JobPlan planJob(String sourceSetting, int... windowSeconds) {
    return JobPlanner.planJob(formatJobFile(sourceSetting, windowSeconds), new ClusterSize(3, 3));
  }

  static String formatJobFile(String sourceSetting, int... windowSeconds) {
    return JOB_TEMPLATE.formatted(sourceSetting)
        + IntStream.of(windowSeconds)
            .mapToObj(QUERY_TEMPLATE::formatted)
            .collect(Collectors.joining());
  }

  static ProducerHeaders createHeaders(String id, long sequence) {
    return new ProducerHeaders(id, sequence, null);
  }

  SimulatedProcess<Gateway> startGateway(int index) {
    return startGateway(index, UnaryOperator.identity());
  }

  /** The ingest service gets the environment that {@code decorator} returns. */
  SimulatedProcess<Gateway> startGateway(int index, UnaryOperator<NodeEnvironment> decorator) {
    SimulatedProcess<Gateway> process =
        cluster.startProcess(
            "gateway-" + index,
            NodeIdentity.Role.GATEWAY,
            "rack-" + index,
            environment -> {
              ClusterMember member = new ClusterMember(environment);
              return new Gateway(
                  member,
                  new IngestService(
                      decorator.apply(environment),
                      member.getControlClient(),
                      member.getPeerMonitor(),
                      _ -> _ -> null));
            });
    gateways.put(index, process);
    return process;
  }

  SimulatedProcess<Gateway> getGateway(int index) {
    return gateways.get(index);
  }

  void appendControlRecord(ControlRecord record) {
    this.<Long>awaitResult(
        callGateway(0, (gateway, callback) -> gateway.control().appendRecord(record, callback)));
  }

  Batch createBatch(@Nullable ProducerHeaders producer, long... times) {
    nextKey += times.length;
    return new Batch(producer, nextKey - times.length, LongStream.of(times).boxed().toList());
  }

  CompletableFuture<IngestReply> sendBatch(int gatewayIndex, Batch batch) {
    List<List<Long>> rows =
        IntStream.range(0, batch.times.size())
            .mapToObj(row -> List.of(batch.firstKey + row, batch.times.get(row)))
            .toList();
    BatchRequest request =
        new BatchRequest(batch.producer, batch.firstKey).deduplicatePartialAcceptance();
    return callGateway(
        gatewayIndex,
        (gateway, callback) ->
            gateway
                .service()
                .ingestBatch(JOB_ID, request, RowBatch.fromRows(plan, rows), callback));
  }

  IngestReply postBatch(int gatewayIndex, Batch batch) {
    return awaitResult(sendBatch(gatewayIndex, batch));
  }

  /** Posts to gateway 0, and returns the reasons of the rejections. */
  List<Rejection.Reason> postRows(@Nullable ProducerHeaders producer, long... times) {
    IngestReply reply = postBatch(0, createBatch(producer, times));
    return reply.rejections().stream().map(Rejection::reason).toList();
  }

  /** Posts rows at offsets from {@link #HISTORY_MILLIS}. */
  List<Rejection.Reason> postHistory(@Nullable ProducerHeaders producer, long... offsetSeconds) {
    return postRows(
        producer, LongStream.of(offsetSeconds).map(s -> HISTORY_MILLIS + s * 1_000).toArray());
  }

  void postHeartbeat(String producerId, long watermarkMillis) {
    postRows(new ProducerHeaders(producerId, null, watermarkMillis));
  }

  CompletableFuture<IngestStatus> closeWindows(int gatewayIndex, long timeMillis) {
    return callGateway(
        gatewayIndex,
        (gateway, callback) -> gateway.service().closeWindows(JOB_ID, timeMillis, callback));
  }

  <T> CompletableFuture<T> callGateway(int index, BiConsumer<Gateway, Callback<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    SimulatedProcess<Gateway> process = getGateway(index);
    process.submitTask(
        () ->
            call.accept(
                process.getAgent(), Callback.of(future::complete, future::completeExceptionally)));
    return future;
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, 60_000)).as("the call completed").isTrue();
    return future.join();
  }

  IngestStatus getStatus(int gatewayIndex) {
    return getGateway(gatewayIndex).getAgent().service().findStatus(JOB_ID).orElseThrow();
  }

  /** Runs for {@code durationMillis}, and returns the time sealed in every input partition. */
  long runAndGetSealed(long durationMillis) {
    scheduler.runFor(durationMillis);
    return IntStream.range(0, plan.layout().logPartitionCount())
        .mapToLong(
            partition ->
                listInputRecords(partition).stream()
                    .mapToLong(
                        record -> record instanceof Manifest manifest ? manifest.getEndMillis() : 0)
                    .max()
                    .orElse(0))
        .min()
        .orElseThrow();
  }

  /** Returns the number of appends to the job's topics. */
  long getAppendCount() {
    return appendCount;
  }

  List<InputRecord> listInputRecords(int logPartition) {
    StoredPartition stored =
        cluster.getBroker().findPartition(Topics.getInput(JOB_ID, logPartition));
    InputRecordCodec codec = new InputRecordCodec(plan);
    return LongStream.range(0, stored.getOffsetRange().endOffset())
        .mapToObj(offset -> codec.decodeRecord(stored.getRecord(offset).value()))
        .toList();
  }

  /** Waits for the commit notices, and returns the keys of each committed block's first copy. */
  List<Long> listCountedKeys() {
    scheduler.runFor(500);
    List<Long> keys = new ArrayList<>();
    for (int partition = 0; partition < plan.layout().logPartitionCount(); partition++) {
      Map<Long, Long> countedUntilByBlockId = new HashMap<>();
      BlockSet noticed = new BlockSet();
      List<Manifest> manifests = new ArrayList<>();
      List<Block> blocks = new ArrayList<>();
      for (InputRecord record : listInputRecords(partition)) {
        switch (record) {
          case Manifest manifest -> manifests.add(manifest);
          case CommitNotice notice -> noticed.addAll(notice.blocks());
          case RevisionManifest manifest -> noticed.addAll(manifest.blocks());
          case Block block -> blocks.add(block);
          case RecordFragment _ -> throw new AssertionError("a manifest is unexpectedly large");
        }
      }
      for (Block block : blocks) {
        if (isCommitted(block, manifests, noticed)) {
          long countedUntil = countedUntilByBlockId.getOrDefault(block.getBlockId(), 0L);
          IntStream.range(0, block.getRowCount())
              .filter(row -> block.getLong(1, row) > countedUntil)
              .forEach(row -> keys.add(block.getLong(0, row)));
          countedUntilByBlockId.merge(
              block.getBlockId(), block.getAdmittedUntilMillis(), Math::max);
        }
      }
    }
    return keys;
  }

  /** Notices decide only in a pane without a manifest. Asserts that all lists of a pane agree. */
  private static boolean isCommitted(Block block, List<Manifest> manifests, BlockSet noticed) {
    long paneMillis = block.getPaneStartMillis();
    Set<Boolean> verdicts = new HashSet<>();
    for (Manifest manifest : manifests) {
      if (manifest.startMillis() <= paneMillis && paneMillis < manifest.getEndMillis()) {
        verdicts.add(manifest.blocks().containsBlock(block));
      }
    }
    if (noticed.containsBlock(block)) {
      verdicts.add(true);
    }
    assertThat(verdicts)
        .as("sequence=%d of %s is listed", block.getSequence(), block.getSeries())
        .hasSizeLessThan(2);
    return verdicts.contains(true);
  }
}
