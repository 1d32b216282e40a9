package dev.ridethrough.postgres;

import dev.ridethrough.postgres.transport.ClientChannel;
import dev.ridethrough.postgres.transport.Messages;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.runtime.api.ResultSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies the bytes of each session between its client and the query process, on virtual threads.
 */
final class SessionRelay implements SessionHost {
  static final int MAX_SESSION_COUNT = 100;

  /** The startup parameter with the random key by which a session opens its own source. */
  static final String SOURCE_KEY_PARAMETER = "ridethrough.source_key";

  private static final int CHUNK_BYTES = 64 << 10;
  private static final Duration WAIT_INTERVAL = Duration.ofHours(1);

  private final QueryProcess process;
  private final Function<@Nullable String, ResultSource> sourceOpener;
  private final Map<UUID, ResultSource> sourcesByKey;
  private final Semaphore permits = new Semaphore(MAX_SESSION_COUNT);

  SessionRelay(
      QueryProcess process,
      Function<@Nullable String, ResultSource> sourceOpener,
      Map<UUID, ResultSource> sourcesByKey) {
    this.sourceOpener = sourceOpener;
    this.sourcesByKey = sourcesByKey;
    this.process = process;
  }

  @Override
  public ClientChannel startSession(
      Channel channel, Map<String, String> clientParameters, @Nullable String token) {
    ClientChannel client = new ClientChannel(channel);
    Thread.startVirtualThread(
        () -> {
          try {
            ByteBuf startup = admitClient(channel, clientParameters, token);
            try (SocketChannel socket = connectToProcess()) {
              channel.closeFuture().addListener(_ -> socket.close());
              Thread.startVirtualThread(() -> copyRequests(startup, client, socket));
              copyResponses(socket, client);
            }
          } catch (IOException | ClientChannel.ClosedException _) {
            // One side has ended the session.
          } catch (RuntimeException e) {
            ByteBuf output = Unpooled.buffer();
            Messages.writeReport(output, "FATAL", PostgresException.fromCause(e));
            var _ = channel.writeAndFlush(output).awaitUninterruptibly();
          } finally {
            client.close();
          }
        });
    return client;
  }

  /**
   * Returns the startup message for the query process. It blocks, and throws to refuse the login.
   */
  private ByteBuf admitClient(
      Channel channel, Map<String, String> clientParameters, @Nullable String token) {
    ResultSource source = sourceOpener.apply(token);
    // This passes a barrier. If that fails, the client gets 57P03 and tries its next host.
    source.listQueries();
    if (!permits.tryAcquire()) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "the gateway has its limit of %d PostgreSQL sessions; use another gateway",
          MAX_SESSION_COUNT);
    }
    channel.closeFuture().addListener(_ -> permits.release());
    UUID sourceKey = UUID.randomUUID();
    sourcesByKey.put(sourceKey, source);
    channel.closeFuture().addListener(_ -> sourcesByKey.remove(sourceKey));
    Map<String, String> parameters = new LinkedHashMap<>(clientParameters);
    parameters.put(SOURCE_KEY_PARAMETER, sourceKey.toString());
    ByteBuf startup = Unpooled.buffer().writeInt(0).writeInt(LoginHandler.PROTOCOL_VERSION);
    parameters.forEach(
        (name, value) -> Messages.writeString(Messages.writeString(startup, name), value));
    return startup.writeByte(0).setInt(0, startup.readableBytes());
  }

  @Override
  public void cancelStatement(long cancelKey) {
    if (permits.availablePermits() < MAX_SESSION_COUNT) {
      Thread.startVirtualThread(
          () -> {
            try (SocketChannel socket = process.openConnection()) {
              writeFully(
                  socket,
                  Unpooled.buffer()
                      .writeInt(16)
                      .writeInt(LoginHandler.CANCEL_REQUEST)
                      .writeLong(cancelKey));
            } catch (IOException _) {
              // The statement has ended with its process.
            }
          });
    }
  }

  private SocketChannel connectToProcess() {
    try {
      return process.openConnection();
    } catch (IOException e) {
      throw SqlState.UNAVAILABLE.createError(
          "the gateway cannot start its query process, which needs a java.io.tmpdir that"
              + " permits writing and execution: %s",
          e);
    }
  }

  private static void copyRequests(ByteBuf startup, ClientChannel client, SocketChannel socket) {
    try {
      writeFully(socket, startup);
      while (socket.isOpen()) {
        if (client.takeMessage(WAIT_INTERVAL) instanceof ClientChannel.Message message) {
          ByteBuf frame = Unpooled.buffer();
          Messages.writeMessage(frame, message.type(), body -> body.writeBytes(message.body()));
          writeFully(socket, frame);
          if (message.type() == 'X') {
            return;
          }
        }
      }
    } catch (IOException | InterruptedException _) {
      // The thread that copies responses sees the same end.
    }
  }

  private static void copyResponses(SocketChannel socket, ClientChannel client) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
    while (socket.read(chunk.clear()) >= 0) {
      client.writeBytes(Unpooled.copiedBuffer(chunk.flip()));
    }
  }

  private static void writeFully(SocketChannel socket, ByteBuf bytes) throws IOException {
    for (ByteBuffer buffer = bytes.nioBuffer(); buffer.hasRemaining(); ) {
      socket.write(buffer);
    }
  }
}
