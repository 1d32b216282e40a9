package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The dashboard in a browser. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Browser#isInstalled",
    disabledReason = "needs the packages chromium and chromium-driver")
class DashboardIT {
  @Test
  void showsTextAndIdsUnchangedAmongManyGroups() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String shop = "<b id=injected>7.50</b>";
    try (SalesJob job = SalesJob.submitJob(gateway, SharedCluster.createJobName("page"), "");
        Browser browser = new Browser(gateway.getBaseUrl() + "/#job=" + job.name())) {
      browser.waitForText("#group-rows", "No window has a result yet");
      job.postLines(
          shop + ",9007199254740993," + SalesJob.HISTORY_MILLIS + ",9223372036854775807\n");
      job.publishWindow(0, 5_999);

      browser.waitForText("#group-count", "6,000 groups");
      assertThat(browser.getText("#group-rows .table-row"))
          .contains(shop, "9007199254740993", "9,223,372,036,854,775,807", "exact");
      assertThat(browser.countElements("#injected")).isZero();
      assertThat(browser.countElements("#group-rows .table-row")).isLessThan(50);
      browser.runScript("document.getElementById('group-viewport').scrollTop = 1e6");
      browser.waitForText("#group-rows", "5998");

      browser.findElement("#group-search").sendKeys("4321");
      browser.waitForText("#group-count", "1 group");
      browser.findElement("#group-rows .table-row").click();
      browser.waitForText("#chart-title", "item_id 4321");
      browser.waitForElement("#chart .point.exact");
      assertThat(browser.listScriptErrors()).isEmpty();
    }
  }

  @Test
  void showsBoundsAndRecoveryThroughTheLossOfItsOwnRack() {
    TestbedOptions options = createOptions();
    try (Testbed testbed = new Testbed(options);
        CheckedRun run = testbed.startLiveRun("grid");
        Browser browser =
            new Browser(
                testbed.getCluster().getGateway(0).getBaseUrl() + "/#query=district_top20_5m")) {
      LocalCluster cluster = testbed.getCluster();
      browser.waitForText("#connection", "gateway-0");
      browser.waitForText("#operator-graph", "If its rack failed now");

      long endMillis = run.getShape().findLongWindowEnd(run.getWorkload().startMillis() + 15_000);
      Waits.sleepUntil(endMillis - 1_000);
      cluster.killNodes(cluster.listRackNodes("rack-0"));

      browser.waitForText("#connection", "gateway-1");
      browser.waitForText("#alerts", "APPROXIMATE");
      browser.waitForElement("#chart .band");
      assertThat(browser.getText("#racks .rack.failed")).contains("rack-0", "worker-0", "failed");
      browser.waitForText("#recoveries", "exact after");
      browser.waitForElement("#chart .band.superseded");

      cluster.killNodes(cluster.listNodes(Role.GATEWAY).subList(1, 2));
      browser.waitForText("#alerts", "No gateway has answered");
      assertThat(browser.listScriptErrors()).isEmpty();
    }
  }

  @Test
  void promptsForATokenAndSendsItToTheNextGateway(@TempDir Path directory) throws IOException {
    Path credentials = directory.resolve("credentials");
    Commands.runCli("credentials", "create", credentials.toString()).requireSuccess();
    ClusterOptions options =
        ClusterOptions.ofSize(1, 1, 2, 1).withExtraArguments("--credentials=" + credentials);
    try (LocalCluster cluster = LocalCluster.startCluster(options);
        Browser browser = new Browser(cluster.listGatewayUrls().getFirst().toString())) {
      for (String fileName : List.of("ingest.token", "read.token")) {
        browser.waitForElement("dialog[open]");
        String token = Files.readString(credentials.resolve(fileName)).strip();
        browser.findElement("#token-input").sendKeys(token + Keys.ENTER);
      }
      browser.waitForText("#connection", "gateway-0");

      cluster.pauseNode("gateway-0");
      browser.waitForText("#connection", "gateway-1");
    }
  }

  /** Replay is held back, so that the approximate version lasts for several seconds. */
  private static TestbedOptions createOptions() {
    TestbedOptions options = new TestbedOptions();
    options.workerCount = 3;
    options.workload.meterCount = 100_000;
    options.workload.feederCount = 3_000;
    options.workload.districtCount = 4;
    options.workload.rate = 20_000;
    options.workload.producerCount = 2;
    options.job.shortWindow = Duration.ofSeconds(2);
    options.job.longWindow = Duration.ofSeconds(20);
    options.job.defaultSettings.put("replay.max_records_per_second", "4000");
    return options;
  }
}
