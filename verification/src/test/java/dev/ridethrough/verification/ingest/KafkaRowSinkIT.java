package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Runs a Flink script whose INSERT statements write to two Kafka tables. */
class KafkaRowSinkIT {
  private static final String SOURCE =
      """
      SET 'pipeline.name' = '%1$s';
      SET 'results.kafka.format' = 'rows';
      CREATE TABLE events (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('allowed_lateness' = '1h', 'revision_interval' = '1s');
      CREATE MATERIALIZED VIEW unwritten AS SELECT COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end;
      """;
  private static final String INSERT =
      """
      CREATE TABLE %3$s (meter BIGINT, readings BIGINT) WITH ('connector' = 'upsert-kafka', 'topic' = '%1$s-%3$s',
        'properties.bootstrap.servers' = '%2$s', 'key.format' = 'json', 'value.format' = 'json');
      INSERT INTO %3$s SELECT id, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, id HAVING COUNT(*) %4$s;
      """;

  @Test
  void deletesTheRowThatARevisionLacksAfterAGatewayRestart() {
    String servers = SharedCluster.getCluster().getKafkaServers();
    String name = SharedCluster.createJobName("rows");
    String script = SOURCE.formatted(name) + INSERT.formatted(name, servers, "singles", "= 1");
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
        var singles = new TopicReader(servers, name + "-singles");
        var repeats = new TopicReader(servers, name + "-repeats")) {
      ApiClient gateway = cluster.getGateway(0);
      gateway
          .submitJob(script + INSERT.formatted(name, servers, "repeats", "> 1"))
          .requireStatus(201);
      sendRecords(gateway, name, 1, 2, 3, 3);
      gateway.postWatermark(name, HISTORY_MILLIS + 1_000);
      assertThat(singles.waitForMessages(2))
          .map(KafkaRowSinkIT::describeMessage)
          .containsExactly("1=1", "2=1");
      assertThat(repeats.waitForMessages(1))
          .map(KafkaRowSinkIT::describeMessage)
          .containsExactly("3=2");

      cluster.killNodes(cluster.listNodes(Role.GATEWAY));
      cluster.startNodes(cluster.listNodes(Role.GATEWAY));
      sendRecords(gateway, name, 1);
      assertThat(singles.waitForMessages(4))
          .map(KafkaRowSinkIT::describeMessage)
          .containsExactly("1=1", "2=1", "1=null", "2=1");
      assertThat(repeats.waitForMessages(3))
          .map(KafkaRowSinkIT::describeMessage)
          .containsExactly("3=2", "1=2", "3=2");

      // A new topic gets the retained result, and the other topic no repeat.
      gateway
          .updateJob(
              name,
              "",
              script
                  + INSERT.formatted(name, servers, "repeats", "> 1").replace("-repeats", "-moved"))
          .requireStatus(200);
      try (var moved = new TopicReader(servers, name + "-moved")) {
        assertThat(moved.waitForMessages(2))
            .map(KafkaRowSinkIT::describeMessage)
            .containsExactly("1=2", "3=2");
      }
      assertThat(singles.waitForMessages(4))
          .hasSize(4)
          .allMatch(message -> message.headers().lastHeader("query_id") != null);
    }
  }

  private static void sendRecords(ApiClient gateway, String name, int... ids) {
    String body =
        Arrays.stream(ids)
            .mapToObj(id -> id + "," + HISTORY_MILLIS + "\n")
            .collect(Collectors.joining("", "id,ts\n", ""));
    gateway.postRecords(name, "text/csv", body).requireStatus(200);
  }

  private static String describeMessage(ConsumerRecord<String, String> message) {
    JsonMapper mapper = JsonMapper.shared();
    return mapper.readTree(message.key()).at("/key/meter")
        + "="
        + (message.value() == null ? null : mapper.readTree(message.value()).get("readings"));
  }
}
