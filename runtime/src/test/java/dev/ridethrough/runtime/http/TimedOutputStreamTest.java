package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.node.HttpServers;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimedOutputStreamTest {
  private final CompletableFuture<Long> writtenByteCount = new CompletableFuture<>();

  @Test
  void buffersLittleForStalledClientAndResetsItsConnection() throws Exception {
    WebServer server =
        WebServer.builder()
            .address(InetAddress.getLoopbackAddress())
            .connectionOptions(
                options -> options.socketSendBufferSize(HttpServers.SEND_BUFFER_BYTES))
            .routing(routing -> routing.get("/", (_, response) -> writeUntilFailure(response)))
            .build()
            .start();
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4 << 10);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: test\r\n\r\n".getBytes(US_ASCII));

      assertThat(writtenByteCount.get(30, TimeUnit.SECONDS)).isBetween(1L, 128L << 10);
      assertThatThrownBy(() -> socket.getInputStream().readAllBytes())
          .isInstanceOf(SocketException.class)
          .hasMessageContaining("reset");
    } finally {
      server.stop();
    }
  }

  private void writeUntilFailure(ServerResponse response) throws IOException {
    OutputStream output = new TimedOutputStream(response, () -> true);
    byte[] chunk = new byte[TimedOutputStream.MAX_CHUNK_BYTES];
    long byteCount = 0;
    try {
      while (true) {
        output.write(chunk);
        byteCount += chunk.length;
      }
    } finally {
      writtenByteCount.complete(byteCount);
    }
  }
}
