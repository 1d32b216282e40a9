package dev.ridethrough.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.RecoveryChecker;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Recovery on real processes. The checked run compares every version with the oracle. */
class RecoveryIT {
  private static final TestbedOptions OPTIONS = new TestbedOptions();
  private static Testbed testbed;

  @BeforeAll
  static void startCluster() {
    OPTIONS.workerCount = 3;
    OPTIONS.workload.meterCount = 100_000;
    OPTIONS.workload.feederCount = 100;
    OPTIONS.workload.districtCount = 4;
    OPTIONS.workload.rate = 20_000;
    OPTIONS.workload.producerCount = 2;
    // Few partitions make the sums large enough to be rounded in backups.
    OPTIONS.job.settings.put("source.partitions", "6");
    OPTIONS.job.shortWindow = Duration.ofSeconds(2);
    testbed = new Testbed(OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    testbed.close();
  }

  @Test
  void servesApproximateThenExactVersionsWhileReplayIsHeldBack() {
    OPTIONS.job.longWindow = Duration.ofSeconds(10);
    OPTIONS.job.defaultSettings.put("replay.max_records_per_second", "2000");
    try (CheckedRun run = testbed.startLiveRun("held_back")) {
      // Signed sums are rounded only once an earlier window has shown their magnitudes.
      long endMillis = run.getShape().findLongWindowEnd(run.getWorkload().startMillis() + 15_000);
      Waits.sleepUntil(endMillis - 1_000);
      testbed.getCluster().killNode("worker-0");
      run.finishLoad();
      RunReport report = run.finishRun(Testbed.RECOVERY_TIMEOUT, false);

      assertThat(report.violations().getCounts()).isEmpty();
      assertThat(report.delays().timings())
          .filteredOn(
              timing -> timing.endMillis() == endMillis && timing.query().windowMillis() == 10_000)
          .allMatch(timing -> timing.exactAtMillis().isPresent())
          .filteredOn(WindowTiming::hadApproximateVersion)
          .extracting(timing -> timing.query().kind())
          .containsExactlyInAnyOrder(QueryKind.values());
    } finally {
      testbed.getCluster().startNode("worker-0");
      testbed.getCluster().getGateway(0).deleteJob("held_back");
    }
  }

  @Test
  void keepsAcknowledgedRecordsAndPublishedResultsAcrossRestartOfWholeCluster() {
    OPTIONS.job.longWindow = Duration.ofSeconds(10);
    OPTIONS.job.defaultSettings.clear();
    LocalCluster cluster = testbed.getCluster();
    ApiClient gateway = cluster.getGateway(0);
    try (CheckedRun run = testbed.startLiveRun("restart")) {
      // The stop falls inside a long window that has acknowledged records.
      long publishedEndMillis =
          run.getShape().findLongWindowEnd(run.getWorkload().startMillis() + 1) + 2_000;
      Waits.waitUntil(
          "the first results",
          Testbed.RECOVERY_TIMEOUT,
          () -> run.isExactThrough(publishedEndMillis));
      List<JsonNode> published = gateway.listResults("restart", "district_top20_10s");
      cluster.stopAllNodes();
      cluster.startAllNodes();
      testbed.waitForRecovery(run);
      RunReport report = run.finishRun(Testbed.RECOVERY_TIMEOUT, false);

      assertThat(report.violations().getCounts()).isEmpty();
      assertThat(report.ingest().getRejectedCount()).isZero();
      assertThat(cluster.getGateway(1).listResults("restart", "district_top20_10s"))
          .hasSizeGreaterThan(published.size())
          .contains(published.getFirst());
    } finally {
      gateway.deleteJob("restart");
    }
  }

  @Test
  void finalizesEveryWindowOfBackfillWithLatenessWhileBrokerIsDown() {
    OPTIONS.job.longWindow = Duration.ofSeconds(10);
    OPTIONS.job.defaultSettings.clear();
    OPTIONS.job.allowedLateness = Duration.ofSeconds(6);
    OPTIONS.workload.maxLateness = Duration.ofSeconds(6);
    OPTIONS.workload.latePercent = 3;
    LocalCluster cluster = testbed.getCluster();
    testbed.submitJob("backfill");
    long startMillis = 1_700_000_000_000L;
    RateProfile rate = RateProfile.ofConstantRate(OPTIONS.workload.rate);
    try (CheckedRun run = testbed.startRun("backfill", startMillis, startMillis + 20_000, rate)) {
      cluster.killNode("broker-0");
      RunReport report = run.finishRun(Testbed.RECOVERY_TIMEOUT, false);
      Waits.waitUntil(
          "a violation for the degraded cluster",
          Testbed.RECOVERY_TIMEOUT,
          () -> countRecoveryViolations("backfill", Duration.ZERO) > 0);
      cluster.startNode("broker-0");

      assertThat(countRecoveryViolations("backfill", Testbed.RECOVERY_TIMEOUT)).isZero();
      assertThat(report.violations().getCounts()).isEmpty();
      assertThat(report.delays().timings())
          .hasSize(QueryKind.values().length * (10 + 2))
          .allMatch(timing -> timing.finalAtMillis().isPresent());
    } finally {
      OPTIONS.job.allowedLateness = Duration.ZERO;
      OPTIONS.workload.latePercent = 0;
      cluster.getGateway(0).deleteJob("backfill");
    }
  }

  private static long countRecoveryViolations(String job, Duration timeout) {
    Violations violations = new Violations(_ -> {});
    new RecoveryChecker(testbed.getCluster().getGateway(0), job, violations)
        .checkRecovery(List.of(), timeout);
    return violations.countViolations();
  }
}
