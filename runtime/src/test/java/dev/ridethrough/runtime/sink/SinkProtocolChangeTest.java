package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SinkProtocolChangeTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  /** As a response's length, the start of a TLS alert is 352 MB. */
  private static final byte[] TLS_ALERT_PREFIX = {0x15, 0x03, 0x03, 0x00};

  @Test
  void allocatesNoBufferForATlsAlertAfterAReconnection() throws Exception {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(TIMEOUT_MILLIS);
      KafkaClientSettings settings =
          new KafkaClientSettings(
              Map.of(
                  "bootstrap.servers",
                  "127.0.0.1:" + server.getLocalPort(),
                  "socket.connection.setup.timeout.ms",
                  TIMEOUT_MILLIS));
      CompletableFuture<SinkTopic> creation =
          CompletableFuture.supplyAsync(
              () ->
                  new SinkTopic(
                      settings,
                      List.of("output"),
                      new UUID(1, 2),
                      SinkTopic.MAX_MESSAGE_BYTES,
                      Duration.ofMinutes(15)));
      try (Socket probe = acceptRequest(server)) {
        probe.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
        var _ = creation.join();
      }
      // The admin and the producer each have one connection, which the restart closes.
      try (var _ = acceptRequest(server)) {
        acceptRequest(server).close();
      }
      try (var _ = creation.join();
          Socket first = acceptRequest(server);
          Socket second = acceptRequest(server)) {
        for (Socket connection : List.of(first, second)) {
          connection.getOutputStream().write(TLS_ALERT_PREFIX);
          connection.shutdownOutput();
          assertThat(connection.getInputStream().read()).isEqualTo(-1);
        }

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(Thread.getAllStackTraces().keySet())
            .filteredOn(
                thread -> !earlierThreads.contains(thread) && thread.getName().startsWith("kafka-"))
            .map(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
            .isNotEmpty()
            .allSatisfy(byteCount -> assertThat(byteCount).isLessThan(100L << 20));
      }
    }
  }

  private static Socket acceptRequest(ServerSocket server) throws IOException {
    Socket connection = server.accept();
    connection.setSoTimeout(TIMEOUT_MILLIS);
    DataInputStream input = new DataInputStream(connection.getInputStream());
    input.readFully(new byte[input.readInt()]);
    return connection;
  }
}
