package dev.ridethrough.postgres.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection as a session's thread sees it, with blocking reads and writes. The event loop reads
 * ahead up to a limit, so that it notices a disconnection while a statement runs.
 */
public final class ClientChannel {
  public static final Message TERMINATE = new Message('X', Unpooled.EMPTY_BUFFER);

  private static final int MAX_QUEUED_BYTES = 64 << 10;
  private static final int MESSAGE_OVERHEAD_BYTES = 64;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  /** A message from the client. Its body is on the heap, and needs no release. */
  public record Message(char type, ByteBuf body) {}

  /** The connection has ended, so nothing can be reported. */
  public static final class ClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Channel channel;
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private long queuedBytes;
  private ChannelFuture lastWrite;

  public ClientChannel(Channel channel) {
    this.channel = channel;
    this.lastWrite = channel.newSucceededFuture();
    channel.closeFuture().addListener(_ -> addMessage(TERMINATE));
  }

  /** Runs on the event loop. */
  public void addMessage(Message message) {
    changeQueuedBytes(MESSAGE_OVERHEAD_BYTES + message.body.capacity());
    messages.add(message);
  }

  /** Returns null after {@code timeout}. A disconnection arrives as a Terminate message. */
  public @Nullable Message takeMessage(Duration timeout) throws InterruptedException {
    Message message = messages.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (message != null) {
      changeQueuedBytes(-MESSAGE_OVERHEAD_BYTES - message.body.capacity());
    }
    return message;
  }

  /** Waits for the previous write, so that a client that does not read holds two buffers. */
  public void writeBytes(ByteBuf bytes) {
    if (!awaitLastWrite()) {
      var _ = channel.close();
      throw new ClosedException();
    }
    lastWrite = channel.writeAndFlush(bytes);
  }

  /** Sends what was written first. */
  public void close() {
    awaitLastWrite();
    var _ = channel.close();
  }

  private boolean awaitLastWrite() {
    return lastWrite.awaitUninterruptibly(WRITE_TIMEOUT.toMillis()) && lastWrite.isSuccess();
  }

  private synchronized void changeQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    channel.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
  }
}
