package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates of {@code allowed_lateness} in a running job with windows of 10 s. */
class LatenessUpdateTest {
  private final RevisionFixture fixture = new RevisionFixture(formatJob("0s"));
  private final JobState job = fixture.job;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revisesOnlyWindowsThatWereOpenAtTheUpdate(boolean restartsWorker) {
    fixture.postRows(LongStream.of(5, 15));
    fixture.closeWindows(10);

    updateLateness("1m");
    fixture.closeWindows(20);
    assertThat(listFinalFlags(fixture.gateway)).containsExactly(true, false);
    if (restartsWorker) {
      fixture.worker.cutPower();
      fixture.startWorker();
    }

    assertThat(countAcceptedRows(6)).isZero();
    assertThat(countAcceptedRows(16)).isOne();
    fixture.scheduler.runFor(15_000);
    assertThat(fixture.readExactRowCount(0, 10)).isOne();
    assertThat(fixture.readExactRowCount(0, 20)).isEqualTo(2);
    fixture.closeWindows(80);
    assertThat(listFinalFlags(fixture.gateway)).containsExactly(true, true);
  }

  @Test
  void keepsFinalWindowsFinalWhenLatenessIsRaised() {
    updateLateness("10s");
    fixture.postRows(LongStream.of(5, 15));
    fixture.closeWindows(20);

    updateLateness("2m");
    fixture.closeWindows(100);

    assertThat(countAcceptedRows(6)).isZero();
    assertThat(countAcceptedRows(16)).isOne();
    fixture.closeWindows(140);
    assertThat(fixture.readExactRowCount(0, 20)).isEqualTo(2);
    assertThat(listFinalFlags(fixture.gateway)).containsExactly(true, true);
  }

  @Test
  void countsAcknowledgedLateRowAfterLatenessIsRemoved() {
    updateLateness("2m");
    fixture.postRows(LongStream.of(5));
    fixture.closeWindows(100);
    fixture.worker.cutPower();
    assertThat(countAcceptedRows(6)).isOne();

    updateLateness("0s");
    fixture.startWorker();
    assertThat(countAcceptedRows(7)).isZero();
    fixture.postRows(LongStream.of(105));
    fixture.closeWindows(110);
    fixture.scheduler.runFor(15_000);

    assertThat(fixture.readExactRowCount(0, 10)).isEqualTo(2);
    assertThat(listFinalFlags(fixture.gateway)).containsExactly(true, true);
    assertThat(job.getRevisions().isLastRevision(0, 120_000)).as("the next window").isTrue();
  }

  @Test
  void keepsLatenessThroughSnapshotsOfLedgerAndResults() {
    fixture.postRows(LongStream.of(5, 15));
    fixture.closeWindows(10);
    updateLateness("2h");
    for (int index = 0; index < 1_500; index++) {
      fixture.postRows(LongStream.of(25 + index / 10 * 10));
      fixture
          .gateway
          .getIngestService()
          .closeWindows(job.getId(), 20_000 + index / 10 * 10_000L, Callback.ignoreOutcome());
      fixture.scheduler.runFor(700);
    }
    assertThat(
            fixture
                .cluster
                .getBroker()
                .findPartition(Topics.getLedger(job.getId()))
                .getOffsetRange()
                .startOffset())
        .isPositive();
    GatewayNode gateway =
        fixture.cluster.startProcess("second", Role.GATEWAY, "rack-2", GatewayNode::new).getAgent();
    fixture.scheduler.runFor(5_000);

    assertThat(countAcceptedRows(gateway, 6)).isZero();
    assertThat(countAcceptedRows(gateway, 16)).isOne();
    fixture.scheduler.runFor(15_000);
    assertThat(fixture.readExactRowCount(0, 20)).isEqualTo(2);
    assertThat(listFinalFlags(gateway))
        .startsWith(true, false)
        .isEqualTo(listFinalFlags(fixture.gateway));
  }

  private static String formatJob(String lateness) {
    return RevisionFixture.formatJob(1, 2, 1, "'10' SECOND")
        .replace("2h", lateness)
        .replace(lateness.equals("0s") ? "  revision_interval: 1s\n" : "", "");
  }

  private void updateLateness(String lateness) {
    CountingJob.<JobState>waitForResult(
        fixture.scheduler,
        callback ->
            fixture.gateway.updateJob(
                job.getId(),
                UpdatePlanner.planUpdate(
                    job.getSourceText(), job.getPlan(), formatJob(lateness), Set.of()),
                callback));
  }

  private long countAcceptedRows(long timeSeconds) {
    return countAcceptedRows(fixture.gateway, timeSeconds);
  }

  private long countAcceptedRows(GatewayNode gateway, long timeSeconds) {
    RowBatch rows = RowBatch.fromRows(job.getPlan(), List.of(List.of(1L, timeSeconds * 1_000)));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    return CountingJob.<IngestReply>waitForResult(
            fixture.scheduler,
            callback ->
                gateway
                    .getIngestService()
                    .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback))
        .acceptedCount();
  }

  /** Returns one flag for each window with a result, oldest first. */
  private List<Boolean> listFinalFlags(GatewayNode gateway) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), 0);
    return CountingJob.<List<ServedResult>>waitForResult(
            fixture.scheduler,
            callback -> gateway.getResultService().listLatestResults(query, 1_000, callback))
        .stream()
        .map(ServedResult::version)
        .sorted(Comparator.comparingLong(ResultVersion::windowEndMillis))
        .map(version -> version.revision().isFinal())
        .toList();
  }
}
