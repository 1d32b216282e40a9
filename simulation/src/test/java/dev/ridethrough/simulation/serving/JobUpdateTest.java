package dev.ridethrough.simulation.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobUpdateTest extends UpdateFixture {
  @Test
  void keepsWindowOfRemovedQueryThatClocksAheadHavePublished() {
    assertUpdateKeepsPublishedWindow(awaitOutcome(submitJob(first)));
  }

  @Test
  void keepsWindowOfRemovedQueryThatItsGatewayHasNotRead() {
    UUID jobId = awaitOutcome(submitJob(first));
    first.getLog().setBlockedReadPartitions(Set.of(Topics.getResults(jobId)));
    cluster
        .getScheduler()
        .scheduleMillis(2_000, () -> first.getLog().setBlockedReadPartitions(Set.of()));

    assertUpdateKeepsPublishedWindow(jobId);
  }

  private void assertUpdateKeepsPublishedWindow(UUID jobId) {
    long endMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000 + 60_000;
    var range = new ResultRecord.WindowRange(0, endMillis, 0, 1, 0);
    cluster
        .getBroker()
        .appendRecord(
            Topics.getResults(jobId),
            0,
            ResultRecordCodec.encodeUnavailableWindows(
                new ResultRecord.UnavailableWindows("open", List.of(range))));
    cluster.getScheduler().runFor(1_000);

    JobState job =
        awaitOutcome(updateJob(first, SOURCE_TEXT.replace("totals", "renamed"), Set.of()));

    assertThat(job.getPlan().getActiveEnds(0).containsTime(endMillis)).isTrue();
  }

  @Test
  void completesAnUpdateWhoseGatewayFailsAfterTheLedgerHasIt() {
    UUID jobId = awaitOutcome(submitJob(first));
    String text = SOURCE_TEXT.replace("totals", "renamed");
    cluster
        .getBroker()
        .addAppendListener(
            (partition, record) -> {
              if (partition.equals(Topics.getLedger(jobId))
                  && new String(record.value(), UTF_8).contains("renamed")) {
                first.cutPower();
              }
            });

    CompletableFuture<JobState> outcome = updateJob(first, text, Set.of());
    cluster.getScheduler().runFor(1_000);

    assertThat(outcome).isNotDone();
    assertThat(findJob(second).getSourceText()).isEqualTo(text);
  }

  @Test
  void keepsUpdateAndItsRetentionThroughSnapshotsAndARestartOfAllNodes() {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    UUID jobId = awaitOutcome(submitJob(first));
    String text = SOURCE_TEXT.replace("totals", "renamed");
    awaitOutcome(updateJob(first, text + "results: {retention: 30s}\n", Set.of()));
    ingestRows(first, List.of(List.of(1L, 5_000L)));
    closeWindows(first, 6_000);
    awaitOutcome(updateJob(second, text + "results: {retention: 3h}\n", Set.of()));
    // The ledger counts only the time between frequent entries.
    for (int count = 0; count < 1_000; count++) {
      cluster.getScheduler().runFor(900);
      closeWindows(first, 6_000);
    }
    cluster.getScheduler().runFor(3_600_000);
    List.of(first, second, worker).forEach(SimulatedProcess::cutPower);
    for (LogPartition partition : List.of(Topics.CONTROL, Topics.getLedger(jobId))) {
      assertThat(cluster.getBroker().findPartition(partition).getOffsetRange().startOffset())
          .isPositive();
    }

    SimulatedProcess<GatewayNode> gateway = startGateway("gateway-0");
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    cluster.getScheduler().runFor(10_000);
    ingestRows(gateway, List.of(List.of(1L, 7_000L)));
    closeWindows(gateway, 8_000);
    cluster.getScheduler().runFor(20_000);

    assertThat(listResults(gateway, "renamed")).hasSize(2);
    assertThat(listResults(gateway, "totals")).isEmpty();
    assertThat(
            awaitOutcome(updateJob(gateway, text + "results: {retention: 1s}\n", Set.of()))
                .getPlan()
                .getVersion())
        .isEqualTo(3);
    assertThat(listResults(gateway, "renamed")).isEmpty();
  }

  @Test
  void replaysLastWindowsOfRemovedQueryInLiveJobWithLargerPanes() {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    awaitOutcome(submitJob(first));
    for (int index = 0; index < 10; index++) {
      if (index == 5) {
        worker.cutPower();
      }
      ingestRows(first, List.of(List.of(1L, cluster.getScheduler().getEpochMillis())));
      cluster.getScheduler().runFor(1_000);
    }
    awaitOutcome(
        updateJob(first, SOURCE_TEXT.replace("totals", "longer").replace("'1'", "'10'"), Set.of()));
    cluster.getScheduler().runFor(30_000);

    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    cluster.getScheduler().runFor(60_000);

    assertThat(listResults(first, "totals"))
        .hasSize(10)
        .allMatch(result -> result.decodeResult().status() == ResultStatus.EXACT);
  }

  @Test
  void resumesSuspendedJobOnceItsOversizedQueryIsDiscarded() {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new).setHeapBytes(8 << 20);
    awaitOutcome(submitJob(first));
    String queryText = SOURCE_TEXT.substring(SOURCE_TEXT.indexOf("  totals:"));
    String largeQuery =
        queryText
            .replace("totals", "large")
            .replace("window_start, window_end", "window_start, window_end, id");
    awaitOutcome(updateJob(first, SOURCE_TEXT + largeQuery, Set.of()));
    ingestRows(first, LongStream.range(0, 500_000).mapToObj(id -> List.of(id, 5_000L)).toList());
    closeWindows(first, 6_000);
    cluster.getScheduler().runFor(10_000);
    assertThat(listResults(first, "totals")).isEmpty();

    awaitOutcome(updateJob(first, SOURCE_TEXT, Set.of("large")));
    cluster.getScheduler().runFor(3_000);

    assertFirstTotal(first, 500_000);
    assertThatThrownBy(() -> listResults(first, "large"))
        .hasMessageContaining("has no query=large");
  }

  @Test
  void startsAddedQueryAfterNewestStoredRecordDespiteFutureRecord() {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    awaitOutcome(submitJob(first));
    ingestRows(
        first,
        List.of(
            List.of(1L, 5_000L), List.of(2L, cluster.getScheduler().getEpochMillis() + 3_600_000)));

    awaitOutcome(updateJob(first, SOURCE_TEXT.replace("totals", "renamed"), Set.of()));
    ingestRows(first, List.of(List.of(1L, 7_000L)));
    closeWindows(first, 8_000);
    cluster.getScheduler().runFor(10_000);

    assertThat(listResults(first, "renamed")).hasSize(1);
  }

  @Test
  void refusesAddedQueryAfterStoredRecordFarAheadUnlessBoundaryIsAccepted() {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    awaitOutcome(submitJob(first));
    ingestRows(first, List.of(List.of(1L, 5_000L), List.of(2L, 86_400_000L)));
    String text = SOURCE_TEXT.replace("totals", "renamed");

    assertThatThrownBy(() -> awaitOutcome(updateJob(first, text, Set.of())))
        .hasMessageContaining("effective_at=1970-01-02T00:00:01Z");
    JobState job = findJob(first);
    assertThat(job.getPlan().getVersion()).isZero();

    JobUpdate update = UpdatePlanner.planUpdate(SOURCE_TEXT, job.getPlan(), text, Set.of());
    awaitOutcome(
        this.<JobState>startCall(
            first,
            (gateway, callback) -> gateway.updateJob(job.getId(), update, 86_401_000, callback)));
    ingestRows(first, List.of(List.of(1L, 7_000L), List.of(1L, 86_401_000L)));
    closeWindows(first, 86_402_000);
    cluster.getScheduler().runFor(10_000);

    assertThat(listResults(first, "totals")).hasSize(3);
    assertThat(listResults(first, "renamed")).hasSize(1);
  }

  @Test
  void changesSettingDespiteStoredRecordFarAhead() {
    awaitOutcome(submitJob(first));
    ingestRows(first, List.of(List.of(1L, 5_000L), List.of(2L, 86_400_000L)));

    JobState job =
        awaitOutcome(updateJob(first, SOURCE_TEXT + "recovery: {delay_target: 3s}", Set.of()));

    assertThat(job.getPlan().getVersion()).isOne();
  }

  @Test
  void keepsRecordForExistingQueryWhenExpressionOfAddedQueryFails() {
    awaitOutcome(submitJob(first));
    String addedQuery =
        SOURCE_TEXT
            .substring(SOURCE_TEXT.indexOf("  totals:"))
            .replace("totals", "ratios")
            .replace("COUNT(*)", "SUM(100 / id)");
    JobPlan plan = awaitOutcome(updateJob(first, SOURCE_TEXT + addedQuery, Set.of())).getPlan();
    RowBatch rows = RowBatch.fromRows(plan, List.of(List.of(0L, 5_000L)));

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);

    assertThat(rows.listRejections()).isEmpty();
    assertThat(rows.getColumn(2).isNull(0)).isTrue();
    assertThat(rows.listWarnings())
        .singleElement()
        .asString()
        .contains("100 / id", "division by zero");
  }

  @Test
  void acceptsRecordOfOpenPaneOnceItsFailingQueryIsDiscarded() {
    awaitOutcome(submitJob(first));
    String addedQuery =
        SOURCE_TEXT
            .substring(SOURCE_TEXT.indexOf("  totals:"))
            .replace("totals", "products")
            .replace("COUNT(*)", "SUM(100 * id)");
    JobPlan earlierPlan =
        awaitOutcome(updateJob(first, SOURCE_TEXT + addedQuery, Set.of())).getPlan();
    ingestRows(first, List.of(List.of(1L, 5_000L)));

    JobPlan plan = awaitOutcome(updateJob(first, SOURCE_TEXT, Set.of("products"))).getPlan();

    assertThat(List.of(earlierPlan, plan))
        .map(
            each -> {
              RowBatch rows = RowBatch.fromRows(each, List.of(List.of(Long.MAX_VALUE, 5_000L)));
              new DerivedColumnEvaluator(each).addDerivedColumns(rows);
              return rows.listRejections().size();
            })
        .containsExactly(1, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRecordWhenAddedQueryRepeatsFailingExpressionOfDiscardedQuery(boolean isSameUpdate) {
    String text =
        SOURCE_TEXT
            + SOURCE_TEXT
                .substring(SOURCE_TEXT.indexOf("  totals:"))
                .replace("totals", "ratios")
                .replace("COUNT(*)", "SUM(100 / id)");
    JobPlan submittedPlan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    awaitOutcome(
        this.<UUID>startCall(
            first, (node, callback) -> node.submitJob(text, submittedPlan, callback)));
    String updatedText = isSameUpdate ? text.replace("ratios", "quotients") : SOURCE_TEXT;
    JobPlan plan = awaitOutcome(updateJob(first, updatedText, Set.of("ratios"))).getPlan();
    if (!isSameUpdate) {
      plan = awaitOutcome(updateJob(first, text, Set.of())).getPlan();
    }
    RowBatch rows = RowBatch.fromRows(plan, List.of(List.of(0L, 5_000L)));

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);

    assertThat(rows.listRejections()).isEmpty();
    assertThat(rows.listWarnings()).singleElement().asString().contains("100 / id");
  }

  @Test
  void repeatsResponseWhenTheRepeatWasParsedBeforeADiscard() {
    JobPlan submittedPlan = submitJobWithQueries(formatRatioQuery(0));
    closeWindows(first, 2_000);
    JobPlan plan = awaitOutcome(updateJob(first, SOURCE_TEXT, Set.of("ratio0"))).getPlan();
    // The first row is invalid for submittedPlan, and late for plan.
    List<List<Long>> rows = List.of(List.of(0L, 1_000L), List.of(1L, 5_000L));
    IngestReply reply = commitBatch(prepareBatch(plan, rows));

    assertThat(commitBatch(prepareBatch(submittedPlan, rows))).isEqualTo(reply);
    assertThat(commitBatch(prepareBatch(plan, rows))).isEqualTo(reply);
  }

  @Test
  void repeatsResponseAfterAnUpdateHasMadeAFutureRowInvalid() {
    JobPlan submittedPlan = submitJobWithQueries("");
    long futureMillis = cluster.getScheduler().getEpochMillis() + 3_600_000;
    List<List<Long>> rows = List.of(List.of(1L, 5_000L), List.of(Long.MAX_VALUE, futureMillis));
    IngestReply reply = commitBatch(prepareBatch(submittedPlan, rows));
    String overflowingQuery = formatRatioQuery(0).replace("100 / (id - 0)", "id * id");

    JobPlan plan =
        awaitOutcome(updateJob(first, SOURCE_TEXT + overflowingQuery, Set.of())).getPlan();

    assertThat(parseRows(plan, rows).isRejected(1)).isTrue();
    assertThat(commitBatch(prepareBatch(plan, rows))).isEqualTo(reply);
  }

  @Test
  void repeatsResponseWhenARefusedAttemptHasListedOtherInvalidRows() {
    JobPlan submittedPlan = submitJobWithQueries(formatRatioQuery(0) + formatRatioQuery(1));
    List<List<Long>> rows = List.of(List.of(0L, 5_000L), List.of(1L, 5_000L), List.of(2L, 5_000L));
    JobPlan plan =
        awaitOutcome(updateJob(first, SOURCE_TEXT + formatRatioQuery(1), Set.of("ratio0")))
            .getPlan();
    assertThatThrownBy(() -> commitBatch(prepareBatch(submittedPlan, rows)))
        .hasMessageContaining("the job was updated");
    IngestReply reply = commitBatch(prepareBatch(plan, rows));

    JobPlan latestPlan = awaitOutcome(updateJob(first, SOURCE_TEXT, Set.of("ratio1"))).getPlan();

    assertThat(reply.acceptedCount()).isEqualTo(2);
    assertThat(commitBatch(prepareBatch(latestPlan, rows))).isEqualTo(reply);
  }

  /** Returns a query whose expression fails on the rows with {@code invalidId}. */
  private static String formatRatioQuery(int invalidId) {
    return SOURCE_TEXT
        .substring(SOURCE_TEXT.indexOf("  totals:"))
        .replace("totals", "ratio" + invalidId)
        .replace("COUNT(*)", "SUM(100 / (id - %d))".formatted(invalidId));
  }

  /** Returns an attempt that was parsed with {@code plan}. All attempts have the same batch ID. */
  private PreparedBatch prepareBatch(JobPlan plan, List<List<Long>> values) {
    UUID jobId = findJob(first).getId();
    RowBatch rows = parseRows(plan, values);
    BatchRequest request = new BatchRequest(new ProducerHeaders("producer", 0L, null), 0);
    Admission admission =
        awaitOutcome(
            this.<Admission>startCall(
                first,
                (gateway, callback) ->
                    gateway
                        .getIngestService()
                        .admitBatch(jobId, plan, request, BatchExtent.fromRows(rows), callback)));
    return PreparedBatch.encodeRequest(admission, rows, firstPlan -> parseRows(firstPlan, values));
  }

  private static RowBatch parseRows(JobPlan plan, List<List<Long>> values) {
    RowBatch rows = RowBatch.fromRows(plan, values);
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    return rows;
  }

  private IngestReply commitBatch(PreparedBatch batch) {
    return awaitOutcome(
            this.<Supplier<IngestReply>>startCall(
                first,
                (gateway, callback) -> gateway.getIngestService().commitBatch(batch, callback)))
        .get();
  }

  @ParameterizedTest
  @ValueSource(ints = {205, 215, 225, 235, 245})
  void storesNothingOfRefusedBatchThatSharesItsEntryWithAnUpdate(int updateDelayMillis) {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    UUID jobId = awaitOutcome(submitJob(first));
    long futureMillis = cluster.getScheduler().getEpochMillis() + 3_600_000;
    List<List<Long>> rows = List.of(List.of(1L, 5_000L), List.of(2L, futureMillis));
    List<CompletableFuture<IngestReply>> replies = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      if (index == updateDelayMillis) {
        var _ = updateJob(first, SOURCE_TEXT.replace("totals", "renamed"), Set.of());
      }
      replies.add(
          startCall(
              first,
              (gateway, callback) ->
                  gateway
                      .getIngestService()
                      .ingestBatch(
                          jobId,
                          new BatchRequest(null, 0),
                          RowBatch.fromRows(PLAN, rows),
                          callback)));
      cluster.getScheduler().runFor(1);
    }
    cluster.getScheduler().runFor(1_000);
    closeWindows(first, 6_000);
    cluster.getScheduler().runFor(10_000);

    long acceptedCount =
        replies.stream().filter(reply -> !reply.isCompletedExceptionally()).count();
    assertFirstTotal(first, acceptedCount);
  }

  private void assertFirstTotal(SimulatedProcess<GatewayNode> gateway, long expectedTotal) {
    assertThat(
            listResults(gateway, "totals")
                .getFirst()
                .decodeResult()
                .groups()
                .getFirst()
                .rows()
                .getFirst()
                .values())
        .containsExactly(BigDecimal.valueOf(expectedTotal));
  }
}
