package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class KafkaClientSettingsTest {
  private final KafkaClientSettings settings =
      new KafkaClientSettings(Map.of("bootstrap.servers", "a:1,b:1,[::1]:1"));

  @Test
  void omitsBootstrapServersThatAreNotLiveBrokers() {
    List<Node> brokers = List.of(new Node(1, "b", 1), new Node(2, "::1", 1), new Node(3, "d", 1));
    assertThat(settings.filterBootstrapServers(brokers)).isEqualTo("b:1,[::1]:1");
  }

  @Test
  void keepsAllBootstrapServersWhenNoneIsABrokerAddress() {
    assertThat(settings.filterBootstrapServers(List.of(new Node(3, "d", 1))))
        .isEqualTo("a:1,b:1,[::1]:1");
  }
}
