package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The status agrees with the results. The loops do not sleep, since a stale answer is brief. */
@Timeout(300)
class JobStatusIT {
  @Test
  void passesOnlyFinalWindowsWithFinalUntil() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String name = SharedCluster.createJobName("finality");
    gateway
        .submitJob(
            SalesJob.formatYaml(name, "")
                .replace("  event_time:", "  allowed_lateness: 2s\n  event_time:"))
        .requireStatus(201);
    try (SalesJob job = new SalesJob(gateway, name)) {
      for (int index = 0; index < 30; index += 10) {
        job.publishWindow(index, 1);
        gateway.postWatermark(name, SalesJob.getStartMillis(index + 5)).requireStatus(200);
        Instant finalUntil = Instant.EPOCH;
        while (finalUntil.toEpochMilli() <= SalesJob.getStartMillis(index)) {
          JsonNode field = gateway.getJobStatus(name).get("final_until");
          finalUntil = field.isNull() ? finalUntil : Instant.parse(field.asString());
        }

        assertThat(
                gateway
                    .waitForExactResult(name, SalesJob.QUERY, SalesJob.getStartMillis(index))
                    .get("final")
                    .asBoolean())
            .isTrue();
      }
    }
  }

  @Test
  void reportsNoTimeInsideAnOpenDayAsExactOrFinal() {
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String name = SharedCluster.createJobName("daily");
    gateway
        .submitJob(
            """
            name: %s
            source: {name: events, columns: {id: INT, ts: TIMESTAMP}, event_time: ts, partitions: 1}
            queries:
              days:
                sql: >
                  SELECT window_start, window_end, COUNT(*) AS row_count
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY))
                  GROUP BY window_start, window_end
            """
                .formatted(name))
        .requireStatus(201);
    Instant midnight = Instant.parse("2024-01-02T00:00:00Z");
    gateway.postRecords(name, "text/csv", "id,ts\n1,2024-01-01T12:00:00Z\n").requireStatus(200);

    gateway.postWatermark(name, midnight.plusSeconds(36_000).toEpochMilli()).requireStatus(200);
    gateway.waitForExactResult(name, "days", midnight.minusSeconds(86_400).toEpochMilli());

    for (String field : List.of("closed_until", "exact_until", "final_until")) {
      Supplier<Instant> time =
          () -> {
            JsonNode value = gateway.getJobStatus(name).get(field);
            return value.isNull() ? Instant.EPOCH : Instant.parse(value.asString());
          };
      Waits.waitUntil(field, Duration.ofMinutes(1), () -> !time.get().isBefore(midnight));
      assertThat(time.get()).as(field).isEqualTo(midnight);
    }
    gateway.deleteJob(name).requireStatus(204);
  }

  @ParameterizedTest
  @CsvSource({"30000, false", "1, true"})
  void answersWithCurrentStateRightAfterARestart(int windowCount, boolean killsWorkers) {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      SalesJob job = SalesJob.submitJob(cluster.getGateway(0), "restarted", "");
      job.postLines(
          IntStream.range(0, windowCount)
              .mapToObj(index -> SalesJob.formatItems(SalesJob.getStartMillis(index), 1))
              .collect(Collectors.joining()));
      job.finishWindow(windowCount - 1);
      JsonNode expected = job.gateway().getJobStatus(job.name());
      if (killsWorkers) {
        // Without a worker to ask, the status has nothing else to wait for.
        cluster.killNodes(cluster.listNodes(Role.WORKER));
        Waits.waitUntil(
            "the eviction",
            Duration.ofMinutes(1),
            () -> job.gateway().getJobStatus(job.name()).get("state").asString().equals("waiting"));
      }
      cluster.killNodes(cluster.listNodes(Role.GATEWAY));

      var restart =
          CompletableFuture.runAsync(() -> cluster.startNodes(cluster.listNodes(Role.GATEWAY)));
      JsonNode status = null;
      while (status == null) {
        status = findStatus(job);
      }
      restart.join();

      assertThat(status.get("closed_until")).isEqualTo(expected.get("closed_until"));
      assertThat(status.at("/queries/0/latest"))
          .isNotEmpty()
          .isEqualTo(expected.at("/queries/0/latest"));
    }
  }

  private static JsonNode findStatus(SalesJob job) {
    try {
      var response = job.gateway().sendGet("/v1/jobs/" + job.name());
      return response.status() == 200 ? response.parseJson() : null;
    } catch (UncheckedIOException _) {
      return null;
    }
  }
}
