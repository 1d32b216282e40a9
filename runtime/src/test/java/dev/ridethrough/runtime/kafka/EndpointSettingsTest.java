package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.KafkaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No test opens a connection. */
class EndpointSettingsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b.invalid:1             | b.invalid:1             | SASL_SSL
          B.invalid:1,a.invalid:1 | B.invalid:1,a.invalid:1 | SASL_SSL
          a.invalid:1,c.invalid:1 | a.invalid:1,c.invalid:1 |
          a.invalid:2             | a.invalid:2             |
          """)
  void usesCredentialsOnlyForTheirOwnServers(
      String jobServers, String expectedServers, String expectedProtocol) throws IOException {
    Map<String, Object> properties =
        createSettings("bootstrap.servers=a.invalid:1, b.invalid:1\nsecurity.protocol=SASL_SSL")
            .chooseSettings(new KafkaEndpoint("topic", jobServers))
            .createConsumerProperties();
    assertThat(properties).containsEntry("bootstrap.servers", expectedServers);
    assertThat(properties.get("security.protocol")).isEqualTo(expectedProtocol);
  }

  @Test
  void refusesAFileWithoutServers() {
    assertThatThrownBy(() -> createSettings("security.protocol=SSL"))
        .hasMessageContaining("has no bootstrap.servers");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "log.invalid:1")
  void usesOnlyAMarkedFileAsTheDefault(String jobServers) throws IOException {
    KafkaEndpoint endpoint = new KafkaEndpoint("topic", jobServers);
    assertThatThrownBy(
            () -> createSettings("bootstrap.servers=a.invalid:1").chooseSettings(endpoint))
        .hasMessageContaining("topic=topic has no bootstrap_servers");
    assertThat(
            createSettings("bootstrap.servers=a.invalid:1\nridethrough.default=true")
                .chooseSettings(endpoint)
                .createConsumerProperties())
        .containsEntry("bootstrap.servers", "a.invalid:1");
  }

  private EndpointSettings createSettings(String externalProperties) throws IOException {
    return new EndpointSettings(
        "log.invalid:1",
        List.of(Files.writeString(directory.resolve("external"), externalProperties)));
  }
}
