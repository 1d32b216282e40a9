package dev.ridethrough.runtime.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaAccessCheckTest {
  private static final Principal TEAM =
      new Principal(Set.of(AccessRight.ADMIN), "north", "north-", () -> false, () -> {});
  private static final String JOB_TEMPLATE =
      """
      name: north-grid
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        %s
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      %s
      """;

  private KafkaAccessCheck check;

  @BeforeEach
  void createCheck(@TempDir Path directory) throws IOException {
    Path file =
        Files.write(
            directory.resolve("kafka.properties"),
            List.of("bootstrap.servers=127.0.0.1:1", "schema.registry.url=http://127.0.0.1:2"));
    check = new KafkaAccessCheck(new EndpointSettings("127.0.0.1:3", List.of(file)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "results", "table"})
  void permitsOnlyOwnTopicsOnConfiguredServers(String role) {
    JobPlan ownPlan = planJob(role, "topic: north-a, bootstrap_servers: '127.0.0.1:1'");
    JobPlan foreignTopic = planJob(role, "topic: south-a");
    JobPlan foreignServer =
        planJob(role, "topic: north-a, bootstrap_servers: '127.0.0.1:1,127.0.0.1:4'");

    assertThatCode(() -> check.checkPlan(TEAM, ownPlan, null)).doesNotThrowAnyException();
    assertThatThrownBy(() -> check.checkPlan(TEAM, foreignTopic, ownPlan))
        .hasMessageContaining("topic=south-a");
    assertThatThrownBy(() -> check.checkPlan(TEAM, foreignServer, null))
        .hasMessageContaining("127.0.0.1:4");
  }

  @Test
  void permitsOnlyConfiguredRegistry() {
    String endpoint = "topic: north-a, schema_registry: 'http://127.0.0.1:%d'";

    assertThatCode(() -> check.checkPlan(TEAM, planJob("source", endpoint.formatted(2)), null))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> check.checkPlan(TEAM, planJob("source", endpoint.formatted(4)), null))
        .hasMessageContaining("schema_registry=");
  }

  @ParameterizedTest
  @CsvSource({"source, results", "table, source"})
  void keepsOperatorsTopicOnlyInItsRole(String role, String otherRole) {
    JobPlan plan = planJob(role, "topic: shared");

    assertThatCode(() -> check.checkPlan(new Principal(Set.of(AccessRight.ADMIN)), plan, null))
        .doesNotThrowAnyException();
    assertThatCode(() -> check.checkPlan(TEAM, plan, plan)).doesNotThrowAnyException();
    assertThatThrownBy(() -> check.checkPlan(TEAM, planJob(otherRole, "topic: shared"), plan))
        .hasMessageContaining("topic=shared");
  }

  private static JobPlan planJob(String role, String endpoint) {
    String kafka = "kafka: {" + endpoint + "}";
    String text =
        switch (role) {
          case "source" -> JOB_TEMPLATE.formatted(kafka, "");
          case "results" -> JOB_TEMPLATE.formatted("", "results: {" + kafka + "}");
          default ->
              JOB_TEMPLATE.formatted(
                  "", "tables: {meters: {columns: {id: BIGINT}, primary_key: id, " + kafka + "}}");
        };
    return JobPlanner.planJob(text, new ClusterSize(1, 1));
  }
}
