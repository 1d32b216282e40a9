package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaClientSettingsTest {
  private final KafkaClientSettings settings =
      new KafkaClientSettings(Map.of("bootstrap.servers", "a:1,b:1,[::1]:1"));

  /** Otherwise a client asks a frozen leader for metadata; see journal/controller-loss.md. */
  @Test
  void retriesMetadataBeforeReconnectingForEveryJitter() {
    double jitter = CommonClientConfigs.RETRY_BACKOFF_JITTER;
    List<AbstractConfig> configs =
        List.of(
            new ProducerConfig(settings.createProducerProperties()),
            new ConsumerConfig(settings.createConsumerProperties()),
            new AdminClientConfig(settings.createAdminProperties()));
    for (AbstractConfig config : configs) {
      assertThat(config.getLong("retry.backoff.max.ms") * (1 + jitter))
          .isLessThan(config.getLong("reconnect.backoff.ms") * (1 - jitter));
    }
  }

  @Test
  void raisesOverallTimeoutsToAConfiguredRequestTimeout() {
    KafkaClientSettings configured =
        new KafkaClientSettings(Map.of("bootstrap.servers", "a:1", "request.timeout.ms", "30000 "));
    assertThat(
            configured.createProducerProperties(
                Map.of("delivery.timeout.ms", 10_000, "linger.ms", 50)))
        .containsEntry("delivery.timeout.ms", 30_050);
    KafkaClientSettings raised = configured.raiseTimeouts(Duration.ofSeconds(3));
    assertThat(raised.getRequestTimeout()).hasSeconds(30);
    assertThat(raised.createAdminProperties()).containsEntry("default.api.timeout.ms", 30_000);
    assertThat(settings.raiseTimeouts(Duration.ofSeconds(3)).getRequestTimeout()).hasSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"request.timeout.ms=30s", "retries=0", "fetch.min.bytes=-1", "transactional.id=a"})
  void refusesAFileWithAnUnusableProperty(String property, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("kafka.properties"), property);
    assertThatThrownBy(() -> KafkaClientSettings.fromConnection("a.invalid:1", file))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(file.toString(), property.substring(0, property.indexOf('=')));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "username=\"u\" password=\"x\\\"Tr0ub4dor\";",
        "username=\"u password=\"Tr0ub4dor\";"
      })
  void refusesInvalidJaasTextWithoutQuotingIt(String options, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required "
                + options);

    assertThatThrownBy(() -> KafkaClientSettings.fromConnection("a.invalid:1", file))
        .hasMessageContaining("sasl.jaas.config is invalid")
        .satisfies(
            error -> assertThat(KafkaErrors.describeCauses(error)).doesNotContain("Tr0ub4dor"));
  }

  @Test
  void readsTheFirstKeyAfterAByteOrderMark(@TempDir Path directory) throws IOException {
    String text = Character.toString(0xFEFF) + "security.protocol=SSL\r\n";
    Path file = Files.writeString(directory.resolve("kafka.properties"), text);
    assertThat(KafkaClientSettings.readProperties(file)).containsEntry("security.protocol", "SSL");

    Files.writeString(file, text, StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> KafkaClientSettings.readProperties(file))
        .hasMessageContaining("UTF-16");
  }

  @Test
  void partitionsByKeyWhateverTheFileSets() {
    Map<String, Object> partitioner =
        Map.of("partitioner.class", "a.B", "partitioner.ignore.keys", "true");

    assertThat(new KafkaClientSettings(partitioner).createProducerProperties().keySet())
        .doesNotContainAnyElementsOf(partitioner.keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ssl.truststore.location=a.jks", "security.protocol=SASL_SSL"})
  void refusesASecretOnTheLineOfAnotherProperty(String line, @TempDir Path directory)
      throws IOException {
    String text = line + "sasl.jaas.config=a.B required password=hunter2;";
    Path file = Files.writeString(directory.resolve("kafka.properties"), text);

    assertThatThrownBy(() -> KafkaClientSettings.readProperties(file))
        .hasMessageContaining("its own line")
        .hasMessageNotContaining("hunter2");
  }
}
