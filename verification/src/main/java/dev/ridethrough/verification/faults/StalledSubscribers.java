package dev.ridethrough.verification.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** 120 subscribers of one gateway that stop reading inside ten different results of 7 MB. */
public final class StalledSubscribers {
  private static final int SUBSCRIBER_COUNT = 120;
  private static final int WINDOW_COUNT = 10;
  private static final int KEY_COUNT = 115_000;

  /** More than the response's headers, so that a result has begun. */
  private static final int RECEIVED_BYTES = 4 << 10;

  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private StalledSubscribers() {}

  /** Runs {@code action} while all subscribers are stalled, and then deletes their job. */
  public static void runWhileStalled(ApiClient gateway, Runnable action) {
    List<Socket> sockets = new ArrayList<>();
    try (NeighborJob job = NeighborJob.submitJob(gateway, 1)) {
      for (int windowIndex = 0; windowIndex < WINDOW_COUNT; windowIndex++) {
        job.publishWindow(windowIndex, KEY_COUNT);
      }
      try {
        for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
          sockets.add(new Socket());
          startStream(sockets.getLast(), gateway.getBaseUrl(), index % WINDOW_COUNT);
        }
        action.run();
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void startStream(Socket socket, URI url, int windowIndex) throws IOException {
    socket.setReceiveBufferSize(RECEIVED_BYTES);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String request =
        "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n"
            .formatted(NeighborJob.getStreamPath(windowIndex), url.getAuthority());
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    String response = new String(socket.getInputStream().readNBytes(RECEIVED_BYTES), US_ASCII);
    if (!response.contains("\"groups\"")) {
      throw new AssertionError("a stream began without a result: " + response);
    }
  }
}
