package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.postgres.engine.Cancellation;
import dev.ridethrough.postgres.remote.EngineProtocol.Operation;
import dev.ridethrough.postgres.remote.EngineProtocol.Response;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** A session's connection to one engine process. The session's open queries end with it. */
final class EngineChannel {
  private final EngineProcess engine;
  private final Cancellation cancellation;
  private final Process process;
  private final SocketChannel channel;
  private boolean isCancelable;

  EngineChannel(EngineProcess engine, Cancellation cancellation) throws IOException {
    this.engine = engine;
    this.cancellation = cancellation;
    ChildProcess.Connection connection = engine.child.openConnection();
    process = connection.process();
    channel = connection.channel();
  }

  boolean isOpen() {
    return channel.isOpen() && process.isAlive();
  }

  ByteReader sendCall(ByteWriter request) throws IOException {
    return sendCall(request, _ -> {});
  }

  /** Returns the result, or throws the call's error. Any other failure closes the connection. */
  ByteReader sendCall(ByteWriter request, Consumer<ByteBuf> messageConsumer) throws IOException {
    ByteReader frame;
    Response kind;
    try {
      SourceProtocol.writeFrame(channel, request);
      setCancelable(true);
      do {
        frame = SourceProtocol.readFrame(channel);
        kind = Response.values()[frame.readByte()];
        if (kind == Response.MESSAGES) {
          messageConsumer.accept(
              Unpooled.wrappedBuffer(
                  frame.getBuffer(), frame.getPosition(), frame.getRemainingBytes()));
        }
      } while (kind == Response.MESSAGES);
    } catch (IOException e) {
      close();
      // An exiting process may still accept a connection, which would waste the call's retry.
      process.destroyForcibly().onExit().join();
      throw e;
    } catch (RuntimeException e) {
      close();
      throw e;
    } finally {
      setCancelable(false);
    }
    if (kind == Response.ERROR) {
      // Only this side knows whether a request or the timeout has canceled the call.
      cancellation.checkCancellation();
      throw new PostgresException(SqlState.valueOf(frame.readString()), frame.readString());
    }
    return frame;
  }

  /** Sends a request without a response. After a failure, the next call connects again. */
  void sendNotification(ByteWriter request) {
    try {
      SourceProtocol.writeFrame(channel, request);
    } catch (IOException _) {
      close();
    }
  }

  /** Runs on another thread. The lock keeps the request from following the next call. */
  synchronized void forwardCancellation() {
    if (isCancelable && cancellation.findError() != null) {
      isCancelable = false;
      sendNotification(Operation.CANCEL_CALL.createRequest());
    }
  }

  void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // The descriptor is released regardless.
    }
  }

  private synchronized void setCancelable(boolean newValue) {
    isCancelable = newValue;
    if (newValue) {
      engine.activeChannels.add(this);
    } else {
      engine.activeChannels.remove(this);
    }
  }
}
