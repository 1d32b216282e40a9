package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** An operator finds a group among thousands, and a window among old ones. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Browser#isInstalled",
    disabledReason = "needs the packages chromium and chromium-driver")
class DashboardNavigationIT {
  private static final String RANKING =
      """
        %s:
          sql: >
            SELECT shop, item_id, SUM(amount) AS total
            FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, shop, item_id
            QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, shop ORDER BY SUM(amount) %s) <= 20
      """;
  private static final String RUNNING_TOTAL =
      """
        running:
          sql: >
            SELECT SUM(amount) AS total
            FROM TABLE(CUMULATE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  /** Keeps the text of a download, which headless Chromium would write to a file. */
  private static final String DOWNLOAD_MOCK_SCRIPT =
      """
      const output = document.body.appendChild(document.createElement("pre"));
      output.id = "download";
      URL.createObjectURL = (blob) => void blob.text().then((text) => output.textContent = text);
      HTMLAnchorElement.prototype.click = () => {};
      """;

  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);

  @AutoClose
  private final SalesJob job =
      SalesJob.submitJob(
          gateway,
          SharedCluster.createJobName("navigation"),
          RANKING.formatted("top", "DESC") + RANKING.formatted("bottom", "ASC") + RUNNING_TOTAL);

  private final String url = gateway.getBaseUrl() + "/#job=" + job.name();

  @Test
  void keepsThePositionAndSelectionAmongThousandsOfGroups() {
    publishItems(0, 1);
    try (Browser browser = new Browser(url + "&query=totals&key.shop=south&key.item_id=701")) {
      browser.waitForText("#group-count", "4,000 groups");
      browser.waitForText("#chart-readout", "701 (exact)");
      assertThat(browser.getText("#group-rows .table-row")).startsWith("1\n").contains("3,999");

      browser.findElement("#group-search").sendKeys("7\n");
      browser.waitForText("#chart-title", "item_id 7");
      browser.waitForText("#group-rows .selected", "3,993");
      publishItems(1, -1);
      browser.waitForText("#group-rows .selected", "-7");
      assertThat(browser.getText("#group-rows .selected")).startsWith("8\n");

      browser.getNavigation().to(url + "&query=top&key.shop=north");
      browser.waitForText("#ranking-title", "shop north");
      browser.waitForText("#ranking", "20\n");
      assertThat(browser.isScrollable("#ranking")).isFalse();
      browser.getNavigation().to(url + "&query=top&key.shop=south");
      browser.waitForText("#ranking-title", "shop south");
      browser.findElement("#queries button[title=bottom]").click();
      browser.waitForText("#ranking", "-3,999");
      assertThat(browser.getText("#ranking-title")).contains("shop south");

      browser.getNavigation().to(url + "&query=top&key.shop=west");
      browser.waitForText("#chart", "No group has shop west in 2 windows");
    }
  }

  @Test
  void reachesOldWindowsAndSavesThem() {
    job.postLines(
        IntStream.of(0, 1, 2, 500, 501)
            .mapToObj(
                index -> "main,0,%d,%d\n".formatted(SalesJob.getStartMillis(index), index + 7))
            .collect(Collectors.joining()));
    job.finishWindow(501);
    try (Browser browser = new Browser(url + "&window=" + SalesJob.getStartMillis(1))) {
      browser.waitForElement("#chart .window + .window.pinned + .window");
      browser.runScript(DOWNLOAD_MOCK_SCRIPT);
      browser.findElement("#history-csv-button").click();
      browser.waitForText("#download", "22:13:23Z");
      assertThat(browser.getText("#download").lines()).hasSize(4);

      browser.findElement("#newer-button").click();
      browser.waitForText("#chart-readout", "507 (exact)");
      browser.findElement("#older-button").click();
      browser.waitForText("#chart-readout", ": 7 (exact)");
      browser.findElement("#follow-button").click();
      browser.waitForText("#chart-readout", "508 (exact)");

      browser.getNavigation().to(url + "&query=running");
      browser.waitForText("#chart-readout", "1,015 (exact)");
      browser.runScript(
          """
          const input = document.getElementById("time-input");
          input.value = "2023-11-14T22:13:21";
          input.dispatchEvent(new Event("change"));
          """);
      browser.waitForText("#chart-readout", "22:13:20 – 22:13:22: 15 (exact)");
      browser.waitForElement("#chart .window + .window.pinned + .window");
    }
  }

  @Test
  void neverCallsResultsExactAboveAnApproximateValue() {
    job.publishWindow(0, 1);
    try (Browser browser = new Browser(url)) {
      browser.waitForText("#alerts", "Every published result is exact");
      browser.waitForElement("#chart .window");
      browser.waitForText("#groups-card.exact", "1 group");
      browser.runScript(
          """
          const fetchOriginal = window.fetch;
          window.fetch = async (url, options) => {
            const response = await fetchOriginal(url, options);
            if (!url.includes("/results?from")) return response;
            return new Response((await response.text()).replaceAll('"exact"', '"approximate"'));
          };
          location.hash += "&window=%d";
          """
              .formatted(SalesJob.HISTORY_MILLIS));

      browser.waitForText("#window-status", "approximate");
      assertThat(browser.getText("#alerts")).startsWith("APPROXIMATE");
    }
  }

  /** Each item's amount is its ID times {@code factor}. */
  private void publishItems(int windowIndex, int factor) {
    long timeMillis = SalesJob.getStartMillis(windowIndex);
    job.postLines(
        IntStream.range(0, 4_000)
            .mapToObj(
                id ->
                    "%s,%d,%d,%d\n"
                        .formatted(id % 2 == 0 ? "north" : "south", id, timeMillis, id * factor))
            .collect(Collectors.joining()));
    job.finishWindow(windowIndex);
  }
}
