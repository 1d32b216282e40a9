package dev.ridethrough.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterTransportTest {
  private final List<Transport.Handler> handlers = new ArrayList<>();
  private final Transport loopback =
      new Transport() {
        @Override
        public void setHandler(Channel channel, Handler handler) {
          handlers.add(handler);
        }

        @Override
        public void sendMessage(String address, Channel channel, byte[] message) {
          handlers.forEach(handler -> handler.handleMessage(address, message));
        }
      };

  /** An ID of 0 stands for a node that does not know its cluster yet. */
  @ParameterizedTest
  @CsvSource({"7,7,1", "8,7,0", "7,0,0", "0,7,1", "0,0,0"})
  void storeReceivesOnlyFromItsOwnCluster(
      long senderClusterId, long storeClusterId, int expectedCount) {
    List<byte[]> messages = new ArrayList<>();
    new ClusterTransport(loopback, () -> storeClusterId, true)
        .setHandler(Transport.Channel.STORE_APPEND, (_, message) -> messages.add(message));
    Transport sender = new ClusterTransport(loopback, () -> senderClusterId, false);
    sender.sendMessage("store.invalid:1", Transport.Channel.STORE_APPEND, new byte[40]);
    assertThat(messages).hasSize(expectedCount);
  }
}
