package dev.ridethrough.runtime.http;

import static dev.ridethrough.runtime.http.HelidonFields.findField;
import static dev.ridethrough.runtime.http.HelidonFields.readField;

import dev.ridethrough.runtime.api.JobIdentityCheck;
import io.helidon.common.buffers.DataReader;
import io.helidon.common.socket.NioSocket;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http.ServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed request from reaching a later job of the same name. The header {@code Job-Id}
 * decides exactly. Without it, a request is refused if its client has abandoned it.
 *
 * @param expectedId the value of {@code Job-Id}, or null if the request has none
 */
public record JobPrecondition(ServerRequest request, @Nullable UUID expectedId)
    implements JobIdentityCheck {
  public static final HeaderName JOB_ID = HeaderNames.create("Job-Id");
  private static final Field CHANNEL_FIELD = findField(NioSocket.class.getName(), "delegate");

  public static JobPrecondition fromRequest(ServerRequest request) {
    String text = request.headers().first(JOB_ID).orElse(null);
    try {
      return new JobPrecondition(request, text == null ? null : UUID.fromString(text.strip()));
    } catch (IllegalArgumentException _) {
      throw new ProblemException(
          Status.BAD_REQUEST_400, "Job-Id=%s is not the `id` of a job".formatted(text));
    }
  }

  @Override
  public void checkConnection(boolean isNameReused) {
    if (expectedId == null && isNameReused && hasClientClosed()) {
      throw new ProblemException(
          Status.REQUEST_TIMEOUT_408,
          "the client has closed its connection, so the request may be meant for a deleted job of"
              + " the same name; keep the connection open until the response, or send Job-Id");
    }
  }

  /** Reads through the server's buffer, which keeps a pipelined request and handles TLS. */
  private boolean hasClientClosed() {
    ConnectionContext connection = ReadBufferChain.getConnection(request);
    try {
      if (isReadable((SocketChannel) readField(CHANNEL_FIELD, connection.serverSocket()))) {
        connection.dataReader().ensureAvailable();
      }
      return false;
    } catch (IOException | UncheckedIOException | DataReader.InsufficientDataAvailableException _) {
      return true;
    }
  }

  private static boolean isReadable(SocketChannel channel) throws IOException {
    try (Selector selector = Selector.open()) {
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
      return selector.selectNow() > 0;
    } finally {
      channel.configureBlocking(true);
    }
  }
}
