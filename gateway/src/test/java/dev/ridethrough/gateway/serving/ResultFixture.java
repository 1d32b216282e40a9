package dev.ridethrough.gateway.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** One job's results topic, written directly, and gateways that run only the result service. */
final class ResultFixture {
  static final long WINDOW_MILLIS = 10_000;

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final QueryHandle query;
  final LogPartition partition;
  final ResultRecordCodec codec;

  ResultFixture(long seed, long retentionMillis) {
    cluster = new SimulatedCluster(seed);
    scheduler = cluster.getScheduler();
    QueryPlan queryPlan =
        new QueryPlan(
            "totals",
            new SlidingWindow(WINDOW_MILLIS, WINDOW_MILLIS),
            ErrorBudget.ZERO,
            new PlanNode.Union(List.of()),
            new ResultSchema(List.of(), List.of()));
    JobPlan plan =
        new JobPlan(
            "job",
            new SourcePlan("events", List.of(), 0, 0, 0, 0, 0, TextFormat.DEFAULT, null),
            List.of(),
            new PartitionLayout(1, 1, 2),
            WINDOW_MILLIS,
            List.of(),
            List.of(queryPlan),
            null,
            retentionMillis,
            null,
            null);
    query = new QueryHandle(new UUID(1, 2), plan, 0);
    partition = Topics.getResults(query.jobId());
    codec = new ResultRecordCodec(plan);
    SimulatedProcess<ResultService> creator =
        cluster.startProcess("creator", Role.GATEWAY, "rack", ResultService::new);
    this.<Integer>call(
        creator,
        (_, callback) ->
            creator.getLog().createTopics(Topics.listJobTopics(query.jobId(), 1), callback));
    creator.killProcess();
  }

  SimulatedProcess<ResultService> startGateway(String id) {
    SimulatedProcess<ResultService> gateway =
        cluster.startProcess(id, Role.GATEWAY, "rack", ResultService::new);
    gateway.submitTask(() -> gateway.getAgent().openJob(query.jobId(), query.plan()));
    return gateway;
  }

  /** Appends a candidate with one group, whose value is {@code text}. */
  void publishResult(long windowEndMillis, ResultStatus status, String text) {
    publishResult(0, windowEndMillis, status, text);
  }

  void publishResult(int queryIndex, long windowEndMillis, ResultStatus status, String text) {
    List<WindowResult.Row> rows = List.of(new WindowResult.Row(List.of(text), List.of()));
    List<WindowResult.Group> groups =
        status == ResultStatus.UNAVAILABLE
            ? List.of()
            : List.of(new WindowResult.Group(List.of(BigDecimal.ONE), status, rows));
    WindowResult result = new WindowResult(queryIndex, windowEndMillis, 0, status, null, groups);
    codec.encodeCandidate(result, scheduler.getRandom().nextLong()).forEach(this::appendRecord);
  }

  /**
   * Returns the plan after an update that changes the query's SQL from {@code boundaryMillis} on.
   */
  JobPlan createChangedPlan(long boundaryMillis) {
    return createChangedPlan(boundaryMillis, WINDOW_MILLIS);
  }

  JobPlan createChangedPlan(long boundaryMillis, long sizeMillis) {
    QueryPlan changed =
        new QueryPlan(
            "totals",
            new SlidingWindow(sizeMillis, sizeMillis),
            ErrorBudget.ZERO,
            new PlanNode.Union(List.of()),
            query.getQuery().resultSchema());
    JobPlan plan = query.plan();
    JobPlan extended =
        new JobPlan(
                plan.name(),
                plan.source(),
                List.of(),
                plan.layout(),
                sizeMillis,
                List.of(),
                List.of(query.getQuery(), changed),
                null,
                plan.resultRetentionMillis(),
                null,
                null)
            .withHistory(plan.history());
    return new JobUpdate(
            "", extended, List.of(0), List.of(), List.of(), InputEpoch.CURRENT_PARSER_VERSION)
        .createPlan(plan, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
  }

  void appendRecord(byte[] record) {
    cluster.getBroker().appendRecord(partition, 0, record);
  }

  /** Runs the simulation until the call has completed. A failure is a CompletionException. */
  <T> T call(SimulatedProcess<ResultService> gateway, BiConsumer<ResultService, Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    gateway.submitTask(
        () ->
            call.accept(
                gateway.getAgent(),
                Callback.of(outcome::complete, outcome::completeExceptionally)));
    assertThat(scheduler.runUntil(outcome::isDone, 20_000)).as("call completes").isTrue();
    return outcome.join();
  }

  List<ServedResult> listAllResults(SimulatedProcess<ResultService> gateway) {
    List<ServedResult> results = new ArrayList<>();
    for (Long nextMillis = Long.MIN_VALUE; nextMillis != null; ) {
      long fromMillis = nextMillis;
      ResultPage page =
          call(
              gateway,
              (service, callback) ->
                  service.listResultsByEnd(
                      query,
                      fromMillis,
                      Long.MAX_VALUE,
                      100,
                      ResultService.BARRIER_TIMEOUT_MILLIS,
                      callback));
      results.addAll(page.results());
      nextMillis = page.nextEndMillis();
    }
    return results;
  }
}
