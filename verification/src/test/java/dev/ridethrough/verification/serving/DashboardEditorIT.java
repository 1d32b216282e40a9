package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.http.ApiClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The dashboard's editor changes only the job and the text that its user has seen. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Browser#isInstalled",
    disabledReason = "needs the packages chromium and chromium-driver")
class DashboardEditorIT {
  private static final String TABLE = "tables: {items: {columns: {id: INT}, primary_key: id}}";

  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);

  @AutoClose
  private final SalesJob job =
      SalesJob.submitJob(gateway, SharedCluster.createJobName("editor"), TABLE);

  @AutoClose
  private final Browser browser = new Browser(gateway.getBaseUrl() + "/#job=" + job.name());

  @Test
  void updatesNoLaterJobOfTheSameName() {
    openEditor();
    replaceText("1%", "2%");
    gateway.deleteJob(job.name());
    SalesJob.submitJob(gateway, job.name(), TABLE);

    browser.findElement("#submit-button").click();

    browser.waitForElement("#editor-output.failed");
    assertThat(readDefinition()).contains("1%");
  }

  @Test
  void opensRunningDefinitionAndAsksBeforeDeletingTable() {
    openEditor();
    replaceText(TABLE, "");
    browser.findElement("#editor-token").sendKeys("secret");
    browser.findElement("#editor-close-button").click();

    openEditor();
    assertThat(readText()).contains(TABLE);
    assertThat(browser.findElement("#editor-token").getDomProperty("value")).isEmpty();
    browser.findElement("#draft-button").click();
    browser.findElement("#submit-button").click();
    browser.waitForText("#editor-output", "deletes the table items");
    assertThat(readDefinition()).contains(TABLE);
    browser.findElement("#submit-button").click();

    browser.waitForElement("#editor-dialog:not([open])");
    assertThat(readDefinition()).doesNotContain(TABLE);
  }

  @Test
  void showsConcurrentUpdateAndSendsTheTextAgain() {
    openEditor();
    replaceText("1%", "2%");
    gateway
        .updateJob(job.name(), "", SalesJob.formatYaml(job.name(), TABLE).replace("1%", "3%"))
        .requireStatus(200);

    browser.findElement("#submit-button").click();
    browser.waitForText("#editor-output", "error_budget: 3%");
    assertThat(readText()).contains("2%");
    browser.waitForElement("#submit-button:enabled");
    browser.findElement("#submit-button").click();

    browser.waitForElement("#editor-dialog:not([open])");
    assertThat(readDefinition()).contains("2%");
  }

  @Test
  void updatesThroughAnotherGatewayIfThePagesOwnIsGone() {
    browser.waitForText("#connection", "via gateway-0");
    browser.runScript(
        """
        const fetchOriginal = window.fetch;
        window.fetch = (url, options) =>
          String(url).startsWith(location.origin) ? Promise.reject(new TypeError("Failed to fetch")) : fetchOriginal(url, options);
        """);
    browser.waitForText("#connection", "via gateway-1");
    browser.setWidth(768);
    openEditor();
    replaceText("1%", "2%");
    assertThat(browser.isScrollable("#editor-dialog")).isFalse();

    browser.findElement("#submit-button").click();

    browser.waitForElement("#editor-dialog:not([open])");
    assertThat(readDefinition()).contains("2%");
  }

  private void openEditor() {
    browser.waitForElement("#edit-button:not([hidden])");
    browser.findElement("#edit-button").click();
    browser.waitForElement("#editor-dialog[open]");
  }

  private void replaceText(String original, String replacement) {
    browser.runScript(
        """
        const input = document.getElementById('editor-text');
        input.value = input.value.replace(`%s`, `%s`);
        input.dispatchEvent(new Event('input'));
        """
            .formatted(original, replacement));
  }

  private String readText() {
    return browser.findElement("#editor-text").getDomProperty("value");
  }

  private String readDefinition() {
    return gateway.sendGet("/v1/jobs/" + job.name()).parseJson().path("definition").asString();
  }
}
