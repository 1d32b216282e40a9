package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import tools.jackson.databind.JsonNode;

/** Rejections and endpoint errors in the API, {@code job status}, the metrics and the dashboard. */
@EnabledIf(
    value = "dev.ridethrough.verification.serving.Browser#isInstalled",
    disabledReason = "needs the packages chromium and chromium-driver")
class InputStatusIT {
  private static final String HEALTHY_TEXT = "exact and final";

  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);
  private final ApiClient otherGateway = SharedCluster.getCluster().getGateway(1);

  @Test
  void showsRejectionsOfAnotherGatewayAndKeepsTheResultUnchanged() {
    try (SalesJob job = SalesJob.submitJob(otherGateway, SharedCluster.createJobName("late"), "");
        Browser browser = openDashboard(job)) {
      job.publishWindow(0, 1);
      JsonNode result = job.publishWindow(1, 1);
      browser.waitForText("#alerts", HEALTHY_TEXT);

      postRejectedBatch(job);
      postRejectedBatch(job);

      waitForStatus(
          job, "a late record", status -> status.at("/rejections/0/record_count").asLong(0) > 0);
      assertThat(job.finishWindow(1)).isEqualTo(result);
      assertLatePages(job);
      assertThat(runJobStatus(job))
          .contains("3 late, last at 20", "1 invalid, last at 20")
          .containsPattern("totals +2023-11-14T22:13:22Z +2");
      assertThat(fetchJobMetrics(job))
          .contains(
              "ridethrough_job_rejected_records_total{reason=\"late\"} 3.0",
              "ridethrough_job_rejected_records_total{reason=\"future\"} 0.0",
              "ridethrough_job_last_rejection_timestamp_seconds{reason=\"invalid\"}",
              "ridethrough_query_newest_late_window_records{query=\"totals\"} 2.0");
      browser.waitForText("#alerts", "4 rejected records (3 late, 1 invalid)");
      browser.waitForText("#window-status", "omits 2 late records");
      browser.waitForElement("#chart .window.late + .window.late");
      assertThat(browser.getText("#alerts")).doesNotContain(HEALTHY_TEXT);
      assertThat(browser.listScriptErrors()).isEmpty();
    }
  }

  @Test
  void showsFailingEndpointsUntilTheyRecover() throws Exception {
    String name = SharedCluster.createJobName("endpoints");
    String yaml =
        SalesJob.formatYaml(name, "results: {kafka: {topic: %s_sink}}".formatted(name))
            .replace(
                "  event_time:",
                "  kafka: {topic: %s_source}\n  allowed_lateness: 0s\n  event_time:"
                    .formatted(name));
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", SharedCluster.getCluster().getKafkaServers()))) {
      NewTopic sinkTopic =
          new NewTopic(name + "_sink", 1, (short) 1).configs(Map.of("max.message.bytes", "100"));
      admin.createTopics(List.of(sinkTopic)).all().get();
      gateway.submitJob(yaml).requireStatus(201);
      try (SalesJob job = new SalesJob(gateway, name);
          Browser browser = openDashboard(job)) {
        job.publishWindow(0, 1);
        waitForStatus(
            job,
            "both endpoint errors",
            status -> status.hasNonNull("source_error") && status.hasNonNull("sink_error"));
        assertDegraded(job, browser);

        admin.createTopics(List.of(new NewTopic(name + "_source", 1, (short) 1))).all().get();
        var reset =
            new AlterConfigOp(
                new ConfigEntry("max.message.bytes", ""), AlterConfigOp.OpType.DELETE);
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, sinkTopic.name());
        admin.incrementalAlterConfigs(Map.of(resource, List.of(reset))).all().get();

        browser.waitForText("#alerts", HEALTHY_TEXT);

        assertThat(runJobStatus(job)).contains("running");
        assertThat(fetchJobMetrics(job)).contains("source_failing{} 0.0", "sink_failing{} 0.0");
      }
    }
  }

  @Test
  void showsInputThatIsOnNoReplica() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
        SalesJob job = SalesJob.submitJob(cluster.getGateway(0), "missing", "");
        Browser browser = new Browser(job.gateway().getBaseUrl().toString())) {
      cluster.killNodes(cluster.listNodes(Role.WORKER));
      job.postLines(SalesJob.formatItems(SalesJob.getStartMillis(0), 1));
      deleteInput(cluster);
      job.gateway().postWatermark(job.name(), SalesJob.getStartMillis(1)).requireStatus(200);
      cluster.startNodes(cluster.listNodes(Role.WORKER));

      browser.waitForText("#alerts", "from 2023-11-14 22:13:20 UTC to 2023-11-14 22:13:21 UTC");
      assertThat(runJobStatus(job))
          .containsPattern("Missing input +2023-11-14T22:13:20Z to 2023-11-14T22:13:21Z");
      assertThat(fetchJobMetrics(job)).contains("ridethrough_job_missing_input_ranges{} 1.0");
      browser.waitForText("#job-state", "degraded");
    }
  }

  private static void deleteInput(LocalCluster cluster) {
    Node broker = cluster.listNodes(Role.BROKER).getFirst();
    cluster.killNode(broker.id());
    Directories.deleteTree(broker.dataDirectory().resolve("blocks"));
    cluster.startNode(broker.id());
  }

  private void assertDegraded(SalesJob job, Browser browser) {
    assertThat(runJobStatus(job))
        .contains("degraded", "cannot read topic", "cannot write topic", "unknown in the source")
        .doesNotContain("running");
    assertThat(gateway.sendGet("/v1/jobs").body()).contains("degraded");
    assertThat(fetchJobMetrics(job))
        .contains("source_failing{} 1.0", "sink_failing{} 1.0")
        .doesNotContain("source_lag_messages{}");
    browser.waitForText("#alerts", "cannot read topic");
    browser.waitForText("#alerts", "cannot write topic");
    assertThat(browser.getText("#alerts")).doesNotContain(HEALTHY_TEXT);
    assertThat(browser.getText("#job-state")).contains("degraded");
    assertThat(browser.listScriptErrors()).isEmpty();
  }

  private void assertLatePages(SalesJob job) {
    String path =
        "/v1/jobs/%s/queries/%s/late-records?limit=1".formatted(job.name(), SalesJob.QUERY);
    JsonNode firstPage = gateway.sendGet(path).requireStatus(200).parseJson();
    JsonNode lastPage =
        gateway.sendGet(path + "&from=" + firstPage.get("next_from").asString()).parseJson();
    assertThat(SalesJob.parseStartMillis(firstPage.at("/windows/0")))
        .isEqualTo(SalesJob.getStartMillis(0));
    assertThat(firstPage.at("/windows/0/late_record_count").asLong()).isEqualTo(1);
    assertThat(lastPage.at("/windows/0/late_record_count").asLong()).isEqualTo(2);
    assertThat(lastPage.get("next_from").isNull()).isTrue();
    gateway.sendGet(path + "&from=yesterday").requireStatus(400);
  }

  /** Posts one record for window 0, two for window 1 and an invalid one, as the same batch. */
  private static void postRejectedBatch(SalesJob job) {
    String body =
        "shop,item_id,ts,amount\nmain,1,,1\n"
            + SalesJob.formatItems(SalesJob.getStartMillis(0), 1)
            + SalesJob.formatItems(SalesJob.getStartMillis(1), 2);
    job.gateway()
        .postRecords(job.name(), "text/csv", body, "Producer-Id", "p", "Producer-Sequence", "0")
        .requireStatus(422);
  }

  private Browser openDashboard(SalesJob job) {
    return new Browser(gateway.getBaseUrl() + "/#job=" + job.name());
  }

  private void waitForStatus(SalesJob job, String description, Predicate<JsonNode> condition) {
    Waits.waitUntil(
        description,
        Duration.ofSeconds(60),
        () -> condition.test(gateway.getJobStatus(job.name())));
  }

  private static String runJobStatus(SalesJob job) {
    return Commands.runCli("job", "status", job.name(), "--url=" + job.gateway().getBaseUrl())
        .requireSuccess()
        .stdout();
  }

  /** Returns the metrics with the {@code job_name} label of {@code job} removed. */
  private static String fetchJobMetrics(SalesJob job) {
    return job.gateway()
        .sendGet("/metrics")
        .requireStatus(200)
        .body()
        .replaceAll("job_name=\"" + job.name() + "\",?", "");
  }
}
