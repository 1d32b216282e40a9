package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The dashboard shows the current values of the selection, or says that it cannot. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Browser#isInstalled",
    disabledReason = "needs the packages chromium and chromium-driver")
class DashboardValuesIT {
  /** Passes each status response through the page's function {@code changeStatus}. */
  private static final String STATUS_MOCK_SCRIPT =
      """
      const fetchOriginal = window.fetch;
      window.changeStatus = () => {};
      window.fetch = async (url, options) => {
        const response = await fetchOriginal(url, options);
        if (url.includes("/queries/")) return response;
        const body = await response.json();
        if (body.queries) window.changeStatus(body, body.queries[0]);
        return Response.json(body, {status: response.status});
      };
      """;

  /** Shows a feed on a mock client. A stream's events overtake the first response. */
  private static final String FEED_MOCK_SCRIPT =
      """
      window.createResult = (second, version, total) => ({
        window_start: new Date(second * 1000).toISOString(), window_end: new Date(second * 1000 + 1000).toISOString(),
        version, groups: [{key: {id: 1}, total}]});
      let results = [createResult(1, 3, "old"), createResult(2, 4, "old")];
      let events = [];
      let endStream;
      const client = {
        fetchJson: async (path) => !path.includes("/latest") ? {results, next: null}
          : results.at(-1) ?? Promise.reject({status: 404}),
        readEvents: (path, signal, handleOpen, handleData) => new Promise((resolve) => {
          endStream = resolve;
          handleOpen(new Response());
          events.forEach((event) => handleData(JSON.stringify(event)));
          if (events.length > 0) results = events;
        }),
      };
      const output = document.body.appendChild(document.createElement("p"));
      output.id = "feed";
      window.restoreLog = (restoredResults, newEvents = []) => {
        results = restoredResults;
        events = newEvents;
        endStream();
      };
      import(new URL("result-feed.js", document.querySelector("script[src]").src)).then(({ResultFeed}) => {
        const feed = new ResultFeed(client, "job", {name: "query", window_slide_millis: 1000}, () => {});
        feed.selectGroup({id: 1});
        setInterval(() => output.textContent = `${feed.displayed?.groups[0].total} of [${
          [...feed.history.values()].map((entry) => entry.group.total)}]`, 50);
      });
      """;

  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);

  @AutoClose
  private final SalesJob job =
      SalesJob.submitJob(gateway, SharedCluster.createJobName("values"), "");

  private final String url = gateway.getBaseUrl() + "/#job=" + job.name();

  @Test
  void showsWindowOlderThanChartAndHidesValuesAfterFailedRender() {
    job.postLines("main,0,%d,1234\n".formatted(SalesJob.HISTORY_MILLIS));
    job.publishWindow(50, 1);
    job.publishWindow(51, 1);
    try (Browser browser = new Browser(url)) {
      browser.waitForElement("#chart .window + .window");

      browser.getNavigation().to(browser.getUrl() + "&window=" + SalesJob.HISTORY_MILLIS);
      browser.waitForText("#chart-readout", "22:13:20 – 22:13:21: 1,234 (exact)");
      assertThat(browser.listScriptErrors()).isEmpty();

      browser.runScript("document.getElementById('chart-readout').id = 'renamed'");
      browser.waitForText("#alerts", "PAGE ERROR");
      assertThat(browser.findElement("#job").isDisplayed()).isFalse();
      browser.runScript("document.getElementById('renamed').id = 'chart-readout'");
      browser.waitForText("#alerts", "exact and final");
      assertThat(browser.findElement("#job").isDisplayed()).isTrue();
      assertThat(browser.listScriptErrors()).isNotEmpty();
    }
  }

  @Test
  void showsEveryRowOfUnionsGroup() {
    String select =
        "SELECT shop, SUM(amount) AS total FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL"
            + " '1' SECOND)) WHERE amount %s 0 GROUP BY window_end, shop";
    String flows =
        "  flows:\n    sql: %s UNION ALL %s"
            .formatted(select.formatted(">"), select.formatted("<"));
    try (SalesJob union = SalesJob.submitJob(gateway, SharedCluster.createJobName("union"), flows);
        Browser browser = new Browser(gateway.getBaseUrl() + "/#query=flows&job=" + union.name())) {
      union.postLines(
          "a,1,%1$d,9000\na,2,%1$d,-20\nb,3,%1$d,300\n".formatted(SalesJob.HISTORY_MILLIS));
      union.finishWindow(0);

      browser.waitForText("#group-count", "2 groups, 3 rows");
      assertThat(browser.getText("#group-rows")).containsSubsequence("9,000", "300", "-20");
      browser.waitForText("#chart-readout", "2023-11-14 22:13:20 – 22:13:21: 9,000 (exact)");
      browser.findElement("#group-rows > :last-child").click();
      browser.waitForText("#chart-readout", "-20 (exact)");
      assertThat(browser.countElements("#group-rows .selected")).isEqualTo(1);
    }
  }

  @Test
  void savesOnlyTheSelectedGroupIfItsKeyIsNullEmptyOrLong() {
    String longKey = "\\x41" + "x".repeat(3_000);
    job.postLines(",1,%1$d,11\n%2$s,1,%1$d,33\n".formatted(SalesJob.HISTORY_MILLIS, longKey));
    gateway
        .postRecords(
            job.name(),
            "application/x-ndjson",
            "{\"shop\": \"\", \"item_id\": 1, \"ts\": %d, \"amount\": 22}\n"
                .formatted(SalesJob.HISTORY_MILLIS))
        .requireStatus(200);
    job.finishWindow(0);
    try (Browser browser = new Browser(url)) {
      browser.runScript(
          """
          const output = document.body.appendChild(document.createElement("p"));
          output.id = "saved";
          URL.createObjectURL = (file) => (file.text().then((text) => (output.textContent = text)), "#");
          HTMLAnchorElement.prototype.click = () => {};
          """);
      for (var entry :
          Map.of("null.shop=", 11, "key.shop=", 22, "key.shop=" + longKey.replace("\\", "%5C"), 33)
              .entrySet()) {
        browser.runScript(
            "location.hash = 'job=%s&key.item_id=1&%s'".formatted(job.name(), entry.getKey()));
        browser.waitForText("#chart-readout", entry.getValue() + " (exact)");
        browser.runScript(
            "saved.textContent = ''; document.getElementById('history-csv-button').click()");

        browser.waitForText("#saved", ",1," + entry.getValue() + ",");
        assertThat(browser.getText("#saved")).containsOnlyOnce(",exact,");
      }
    }
  }

  @Test
  void showsTheLagThatTheGatewayHasMeasuredForEachWorker() {
    job.publishWindow(0, 1);
    Waits.waitUntil(
        "partitions without lag",
        Duration.ofSeconds(60),
        () ->
            gateway
                    .sendGet("/v1/jobs/%s/partitions".formatted(job.name()))
                    .parseJson()
                    .at("/partitions/0/lag_millis")
                    .asLong(-1)
                == 0);
    try (Browser browser = new Browser(url)) {
      browser.waitForText("#chart-readout", "(exact)");
      browser.runScript(
          """
          const fetchOriginal = window.fetch;
          window.fetch = async (url, options) => {
            const response = await fetchOriginal(url, options);
            if (!url.endsWith("/partitions")) return response;
            const body = await response.json();
            body.partitions.at(-1).lag_millis = 1700;
            return Response.json(body);
          };
          document.getElementById("load-card").open = true;
          """);

      browser.waitForText("#worker-load tr:nth-child(2)", "1.7 s");
    }
  }

  @Test
  void dropsResultsOfRedefinedQuery() {
    job.publishWindow(0, 1);
    try (Browser browser = new Browser(url)) {
      browser.waitForText("#chart-readout", "(exact)");

      String redefined =
          SalesJob.formatYaml(job.name(), "")
              .replace("SUM(amount) AS total", "MAX(amount) AS peak");
      gateway.updateJob(job.name(), "?discard=" + SalesJob.QUERY, redefined).requireStatus(200);

      browser.waitForText("#group-rows", "No window has a result yet");
      job.publishWindow(1, 1);
      browser.waitForText("#chart-readout", "22:13:22: 1 (exact)");
      assertThat(browser.getText("#group-header")).contains("peak");
      assertThat(browser.countElements("#chart .window")).isEqualTo(1);
    }
  }

  @Test
  void ordersAndMarksLongValuesAndKeepsFilterAcrossReload() {
    job.postLines(
        "NULL,9007199254740993,%1$d,9007199254740996\nA  b,1,%1$d,9007199254740995\n"
            .formatted(SalesJob.HISTORY_MILLIS));
    job.finishWindow(0);
    try (Browser browser = new Browser(url)) {
      browser.waitForText("#group-count", "2 groups");
      assertThat(browser.getText("#group-rows"))
          .containsSubsequence("\"NULL\"", ",996", "\"A  b\"", ",995");
      browser.setWidth(1100);
      browser.waitForElement("#group-viewport.overflowing");

      browser.findElement("#group-search").sendKeys("NULL");
      browser.getNavigation().refresh();

      browser.waitForText("#group-count", "1 group");
    }
  }

  @Test
  void describesIdleInputFirstDelayExpiryAndStartingGateway() {
    job.publishWindow(0, 1);
    try (Browser browser = new Browser(url)) {
      browser.waitForText("#chart-readout", "(exact)");
      browser.runScript(STATUS_MOCK_SCRIPT);

      mockStatus(browser, "job.input_rows_per_second = 777; job.partition_count = 99");
      browser.waitForText("#indicators", "99 partitions");
      assertThat(browser.getText("#indicators")).doesNotContain("777/s");

      mockStatus(
          browser,
          "job.checkpoints = [{queries: ['totals'], partition_count: 3, age_millis: 9000,"
              + " size_bytes: 5e6, written_bytes: 1, input_bytes: 50}]");
      browser.waitForText("#checkpoints", "9 s\t5 MB\t2% of the input");
      assertThat(browser.getText("#rack-tolerance")).contains("rack");

      mockLatestVersion(browser, "approximate", "22:13:21.600");
      mockLatestVersion(browser, "exact", "22:13:38");
      assertThat(browser.getText("#indicators")).contains("600 ms");

      mockStatus(browser, "query.latest = null");
      browser.waitForText("#alerts", "have expired");

      mockStatus(browser, "throw new Error('starting')");
      browser.waitForText("#alerts", "It may be starting");
    }
  }

  @Test
  void replacesVersionsThatARestoreHasDiscarded() {
    try (Browser browser = new Browser(url)) {
      browser.runScript(FEED_MOCK_SCRIPT);
      browser.waitForText("#feed", "old of [old,old]");

      browser.runScript("restoreLog([createResult(1, 2, 'new')])");

      browser.waitForText("#feed", "new of [new]");
    }
  }

  @Test
  void removesWindowsThatHaveNoResultAfterARestore() {
    try (Browser browser = new Browser(url)) {
      browser.runScript(FEED_MOCK_SCRIPT);
      browser.waitForText("#feed", "old of [old,old]");

      browser.runScript("restoreLog([createResult(2, 2, 'new')])");
      browser.waitForText("#feed", "new of [new]");

      browser.runScript("restoreLog([])");
      browser.waitForText("#feed", "undefined of []");
    }
  }

  @Test
  void showsLowerVersionThatOvertakesTheResponsesAfterARestore() {
    try (Browser browser = new Browser(url)) {
      browser.runScript(FEED_MOCK_SCRIPT);
      browser.waitForText("#feed", "old of [old,old]");

      browser.runScript("restoreLog([createResult(2, 1, 'new')], [createResult(2, 2, 'newer')])");

      browser.waitForText("#feed", "newer of [newer]");
    }
  }

  private static void mockLatestVersion(Browser browser, String status, String time) {
    mockStatus(
        browser,
        ("job.mode = 'live'; job.backup_mode = query.latest.status = '%s';"
                + " query.latest.published_at = '2023-11-14T%sZ'")
            .formatted(status, time));
    browser.waitForText("#backup-mode", status);
  }

  private static void mockStatus(Browser browser, String statements) {
    browser.runScript("window.changeStatus = (job, query) => {" + statements + "}");
  }
}
