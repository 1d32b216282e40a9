package dev.ridethrough.runtime.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0:8100", "[::]:8100", "192.0.2.7:8100"})
  void requiresCredentialsOffLoopback(String address) {
    assertThatThrownBy(() -> createConfig(address))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("credentials create");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:8100", "[::1]:8100", "localhost:8100"})
  void acceptsLoopbackWithoutCredentials(String address) {
    assertThat(createConfig(address).getUrl()).isEqualTo("http://" + address);
  }

  @Test
  void namesMalformedAddress() {
    assertThatThrownBy(() -> Endpoint.parseEndpoint("8100")).hasMessageContaining("HOST:PORT");
    assertThatThrownBy(() -> Endpoint.parseEndpoint("a:70000")).hasMessageContaining("port=70000");
  }

  private static NodeConfig createConfig(String address) {
    Endpoint endpoint = Endpoint.parseEndpoint(address);
    return new NodeConfig("node", "rack", endpoint, endpoint, 0, "127.0.0.1:1", null);
  }
}
