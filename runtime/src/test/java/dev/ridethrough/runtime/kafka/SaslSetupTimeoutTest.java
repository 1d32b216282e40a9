package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaslSetupTimeoutTest {
  private static final String TIMEOUT_KEY = "socket.connection.setup.timeout.ms";

  @Test
  void givesFirstSaslConnectionTheMaximumTimeout(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory)) {
      assertThat(createProperties(kafka, "SASL_PLAINTEXT", Map.of()))
          .containsEntry(TIMEOUT_KEY, 20_000);
      assertThat(createProperties(kafka, "SASL_PLAINTEXT", Map.of(TIMEOUT_KEY, "700")))
          .containsEntry(TIMEOUT_KEY, "700");
      assertThat(createProperties(kafka, "PLAINTEXT", Map.of())).containsEntry(TIMEOUT_KEY, 500);
    }
  }

  private static Map<String, Object> createProperties(
      EmbeddedKafka kafka, String protocol, Map<String, String> fileProperties) {
    Map<String, String> properties = new HashMap<>(fileProperties);
    properties.put("bootstrap.servers", kafka.getBootstrapServers());
    properties.put("security.protocol", protocol);
    return new KafkaClientSettings(properties)
        .raiseTimeouts(Duration.ofSeconds(20))
        .selectVerifiedServer()
        .createAdminProperties();
  }
}
