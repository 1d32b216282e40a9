package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.junit.jupiter.api.Test;

class KafkaClientSettingsTest {
  private final KafkaClientSettings settings =
      new KafkaClientSettings(Map.of("bootstrap.servers", "a:1,b:1,[::1]:1"));

  @Test
  void omitsBootstrapServersThatAreNotLiveBrokers() {
    List<Node> brokers = List.of(new Node(1, "b", 1), new Node(2, "::1", 1), new Node(3, "d", 1));
    assertThat(settings.filterBootstrapServers(brokers)).isEqualTo("b:1,[::1]:1");
  }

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
  void keepsAllBootstrapServersWhenNoneIsABrokerAddress() {
    assertThat(settings.filterBootstrapServers(List.of(new Node(3, "d", 1))))
        .isEqualTo("a:1,b:1,[::1]:1");
  }
}
