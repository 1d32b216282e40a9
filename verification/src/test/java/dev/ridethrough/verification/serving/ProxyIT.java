package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard and the command line work behind nginx with its defaults. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Nginx#isInstalled",
    disabledReason = "needs the package nginx")
class ProxyIT {
  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);

  @TempDir private Path directory;

  @Test
  void loadsAFileAboveTheBodyLimitOnceWhateverTheRoute() throws IOException {
    Path file = directory.resolve("sales.csv");
    Files.writeString(
        file, "shop,item_id,ts,amount\n" + "main,7,1700000000000,1\n".repeat(100_000));
    try (Nginx proxy = Nginx.startProxy(gateway.getBaseUrl().toString(), directory);
        SalesJob job = SalesJob.submitJob(gateway, SharedCluster.createJobName("proxied"), "")) {
      assertThat(runIngest(proxy.url(), job, file, "first")).contains("Accepted 100,000 records");
      runIngest(gateway.getBaseUrl().toString(), job, file, "second");

      assertThat(job.finishWindow(0).at("/groups/0/rows/0/total").asInt()).isEqualTo(100_000);
    }
  }

  @Test
  @EnabledIf("dev.ridethrough.verification.serving.Browser#isInstalled")
  void submitsAScriptAndShowsItsResultsAndRejections() throws IOException {
    String name = SharedCluster.createJobName("edited");
    try (Nginx proxy = Nginx.startProxy(gateway.getBaseUrl().toString(), directory);
        Browser browser = new Browser(proxy.url());
        SalesJob _ = new SalesJob(gateway, name)) {
      browser.waitForText("#connection", "connected");
      browser.findElement("#new-button").click();
      replaceEditorText(browser, "'shop'", "'" + name + "'");
      replaceEditorText(browser, "SUM(amount)", "SUM(price)");
      browser.findElement("#explain-button").click();
      browser.waitForText("#editor-output", "line 13: query revenue_1m: the column price");
      replaceEditorText(browser, "SUM(price)", "SUM(amount)");
      browser.findElement("#explain-button").click();
      browser.waitForText("#editor-output", "by customer_id into");
      browser.findElement("#submit-button").click();
      browser.waitForText("#queries", "revenue_1m");

      String records = "customer_id,country,amount,ts\n1,NO,2.5,60000\n2,<b>SE</b>,much,60000\n";
      gateway.postRecords(name, "text/csv", records).requireStatus(422);
      gateway.postWatermark(name, 120_000).requireStatus(200);
      browser.waitForText("#chart-readout", "2.50 (exact)");
      browser.findElement("#rejected-card summary").click();
      browser.waitForText("#rejected", "2,<b>SE</b>,much");
      browser.findElement("#load-card summary").click();
      browser.waitForText("#worker-load", "worker-0");

      browser.findElement("#edit-button").click();
      replaceEditorText(browser, "VIEW revenue_1m", "VIEW sales_1m");
      browser.findElement("#submit-button").click();
      browser.waitForText("#alerts", "has no query \"revenue_1m\"");
    }
  }

  private static void replaceEditorText(Browser browser, String original, String replacement) {
    browser.runScript(
        "const input = document.getElementById('editor-text'); input.value = input.value.replace(`%s`, `%s`)"
            .formatted(original, replacement));
  }

  private String runIngest(String url, SalesJob job, Path file, String stateName) {
    return Commands.runCli(
            "ingest",
            job.name(),
            file.toString(),
            "--url=" + url,
            "--state-dir=" + directory.resolve(stateName))
        .requireSuccess()
        .stdout();
  }
}
