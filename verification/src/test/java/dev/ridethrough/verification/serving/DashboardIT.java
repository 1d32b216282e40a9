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
  /** Adds faults to the status responses, since the shared cluster must stay healthy. */
  private static final String FAULT_STATUS_MOCK_SCRIPT =
      """
      const fetchOriginal = window.fetch;
      window.fetch = async (url, options) => {
        const response = await fetchOriginal(url, options);
        if (url.includes("/queries/")) return response;
        const body = await response.json();
        if (body.brokers) body.brokers[0].live = false;
        if (body.queries) {
          const [from, to] = ["2023-11-14T22:13:20Z", "2023-11-14T22:13:21Z"];
          body.queries[0].inexact_window_count = 1;
          body.queries[0].oldest_inexact_windows = [{window_start: from, window_end: to}];
          body.missing_input = [{from, to, partitions: [0]}];
          body.last_refusal = {message: "the log is full", refused_at: new Date()};
          body.kafka_source = {last_gap: "offsets 1 to 2 were deleted"};
        }
        return Response.json(body, {status: response.status});
      };
      """;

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
      // The long numbers must not squeeze out the text key.
      browser.setWidth(1180);
      assertThat(browser.findElement("#group-header span").getSize().getWidth()).isGreaterThan(30);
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
  void showsTheHistoryOfAKeyThatExceedsTheUrlLimit() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    try (SalesJob job = SalesJob.submitJob(gateway, SharedCluster.createJobName("long-key"), "")) {
      for (int windowIndex = 0; windowIndex < 3; windowIndex++) {
        job.postLines("ж".repeat(1_000) + ",1," + SalesJob.getStartMillis(windowIndex) + ",1\n");
        job.finishWindow(windowIndex);
      }
      try (Browser browser = new Browser(gateway.getBaseUrl() + "/#job=" + job.name())) {
        browser.waitForText("#group-count", "1 group");
        browser.findElement("#group-rows .table-row").click();

        Waits.waitUntil(
            "three points in each of the two plots",
            Duration.ofSeconds(30),
            () -> browser.countElements("#chart .point.exact") == 6);
      }
    }
  }

  @Test
  void showsRevisionAndFinality() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String name = SharedCluster.createJobName("revision");
    String lateness = "source:\n  allowed_lateness: 1h\n  revision_interval: 1s\n";
    gateway
        .submitJob(SalesJob.formatYaml(name, "").replace("source:\n", lateness))
        .requireStatus(201);
    try (SalesJob job = new SalesJob(gateway, name);
        Browser browser = new Browser(gateway.getBaseUrl() + "/#job=" + name)) {
      job.publishWindow(0, 1);
      browser.waitForText("body", "not final");
      job.postLines(SalesJob.formatItems(SalesJob.HISTORY_MILLIS, 2));

      browser.waitForText("body", "revision 1");
      browser.waitForText("#group-count", "2 groups");
      assertThat(browser.listScriptErrors()).isEmpty();
    }
  }

  @Test
  void preservesTheSelectionAndReportsInvalidLinks() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String jobName = SharedCluster.createJobName("selection");
    String jobUrl = gateway.getBaseUrl() + "/#job=" + jobName;
    try (SalesJob job = SalesJob.submitJob(gateway, jobName, "");
        Browser browser = new Browser(jobUrl)) {
      job.publishWindow(0, 100);
      job.publishWindow(1, 100);
      browser.waitForText("#chart-title", "item_id 0");
      browser.findElement("#group-search").sendKeys("42" + Keys.ENTER);
      waitForSelectedItem(browser, 42);
      browser.getNavigation().refresh();
      waitForSelectedItem(browser, 42);
      browser.runInNewTab(browser.getUrl(), () -> waitForSelectedItem(browser, 42));
      job.publishWindow(2, 100);
      browser.waitForText("#chart-readout", "22:13:22 – 22:13:23: 1 (exact)");
      waitForSelectedItem(browser, 42);

      browser.getNavigation().to(jobUrl + "&query=absent");
      browser.waitForText("#alerts", "has no query \"absent\"");
      assertThat(browser.findElement("#job").isDisplayed()).isFalse();
      browser.getNavigation().back();
      waitForSelectedItem(browser, 42);

      browser.findElement("#group-search").sendKeys(Keys.BACK_SPACE, Keys.BACK_SPACE);
      browser.findElement("#group-viewport").sendKeys(Keys.DOWN, Keys.DOWN, Keys.UP);
      waitForSelectedItem(browser, 43);
      browser.waitForElement("#chart .window + .window + .window");
      browser.findElement("#chart").sendKeys(Keys.LEFT);
      browser.getNavigation().refresh();
      browser.waitForText("#window-title", "22:13:21 – 22:13:22");

      browser.getNavigation().to(jobUrl + "-absent");
      browser.waitForText("#alerts", "-absent\" does not exist");
      assertThat(browser.findElement("#job").isDisplayed()).isFalse();
      assertThat(browser.listScriptErrors()).isEmpty();
    }
  }

  @Test
  void linksToInexactResultsAndNamesFailedBrokersAndInputFaults() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    try (SalesJob job = SalesJob.submitJob(gateway, SharedCluster.createJobName("alerts"), "");
        Browser browser = new Browser(gateway.getBaseUrl() + "/#job=" + job.name())) {
      job.publishWindow(0, 1);
      job.publishWindow(1, 1);
      browser.waitForText("#window-title", "22:13:21 – 22:13:22");
      browser.runScript(FAULT_STATUS_MOCK_SCRIPT);

      browser.waitForText("#alerts", "broker-0 in rack-0");
      browser.waitForText("#alerts", "1 older result not exact");
      assertThat(browser.getText("#alerts"))
          .contains("NODE DOWN", "MISSING INPUT", "INPUT REFUSED", "SOURCE GAP")
          .doesNotContain("exact and final");
      browser.findElement("#alerts a").sendKeys(Keys.ENTER);
      browser.waitForText("#window-title", "22:13:20 – 22:13:21");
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
                testbed.getCluster().getGateway(0).getBaseUrl() + "/#query=district_top20_20s")) {
      LocalCluster cluster = testbed.getCluster();
      browser.waitForText("#connection", "gateway-0");
      browser.waitForText("#operator-graph", "ms of CPU/s");
      assertThat(browser.getText("#operator-graph"))
          .contains("Interval", "Completeness", "Why", "B/s", "If its rack failed now");

      long endMillis = run.getShape().findLongWindowEnd(run.getWorkload().startMillis() + 15_000);
      Waits.sleepUntil(endMillis - 1_000);
      cluster.killNodes(cluster.listRackNodes("rack-0"));

      browser.waitForText("#connection", "gateway-1");
      browser.waitForText("#alerts", "APPROXIMATE");
      browser.waitForElement("#chart .band");
      assertThat(browser.getText("#racks .rack.failed")).contains("rack-0", "worker-0", "failed");
      browser.waitForText("#chart-readout", "between");
      for (int widthPixels : List.of(768, 1180)) {
        browser.setWidth(widthPixels);
        assertThat(browser.isUnclipped("#ranking .label")).isTrue();
        assertThat(browser.isUnclipped("#group-rows .label")).isTrue();
      }
      browser.waitForText("#recoveries", "exact after");
      browser.waitForElement("#chart .band.superseded");
      assertThat(browser.getText("#alerts .alert")).contains("RACK DOWN", "rack-0", "broker-0");

      cluster.killNodes(cluster.listNodes(Role.BROKER).subList(2, 3));
      browser.waitForText("#alerts", "Brokers down or unreachable: broker-0, broker-2.");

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
      browser.waitForElement("dialog[open]");
      browser.findElement("#token-input").sendKeys("“quoted”" + Keys.ENTER);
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

  private static void waitForSelectedItem(Browser browser, int itemId) {
    browser.waitForElement("#job:not([hidden])");
    browser.waitForText("#chart-title", "item_id " + itemId);
    browser.waitForText("#group-rows .selected", String.valueOf(itemId));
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
