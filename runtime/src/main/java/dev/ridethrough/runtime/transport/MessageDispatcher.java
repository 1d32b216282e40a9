package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.node.Transport.Handler;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Passes events to the channels' handlers on their agents' threads. Thread-safe. */
final class MessageDispatcher {
  private record Receiver(
      Handler handler, Executor executor, IoLoop ioLoop, CounterDataPoint receivedBytes) {
    void submitMessage(int byteCount, Runnable task) {
      receivedBytes.inc(byteCount);
      executor.execute(handler.requiresStep() ? task : new PassiveTask(task));
    }
  }

  private static final Counter RECEIVED_BYTES =
      Counter.builder()
          .name("ridethrough_received_bytes")
          .help("Bytes of the messages from other nodes, without framing and TLS")
          .labelNames("channel")
          .withoutExemplars()
          .register();

  private final Executor defaultExecutor;
  private final IoLoop defaultIoLoop;
  private final AtomicReferenceArray<Receiver> receivers =
      new AtomicReferenceArray<>(Channel.values().length);

  MessageDispatcher(Executor defaultExecutor, IoLoop defaultIoLoop) {
    this.defaultExecutor = defaultExecutor;
    this.defaultIoLoop = defaultIoLoop;
  }

  void setHandler(Channel channel, Handler handler) {
    setHandler(channel, handler, defaultExecutor, defaultIoLoop);
  }

  void setHandler(Channel channel, Handler handler, Executor executor, IoLoop ioLoop) {
    receivers.set(channel.ordinal(), createReceiver(channel, handler, executor, ioLoop));
  }

  /** Returns the thread that should read the channel's connections. */
  IoLoop getIoLoop(Channel channel) {
    return getReceiver(channel).ioLoop();
  }

  /** Returns the channel's handler if the calling thread is the one that reads its connections. */
  @Nullable Handler findLocalHandler(Channel channel) {
    Receiver receiver = getReceiver(channel);
    return receiver.ioLoop().executor.inEventLoop() ? receiver.handler() : null;
  }

  /** Runs {@code dequeueListener} when the message leaves the agent's queue. */
  void dispatchMessage(
      Channel channel, String senderAddress, byte[] message, Runnable dequeueListener) {
    Receiver receiver = getReceiver(channel);
    receiver.submitMessage(
        message.length,
        () -> {
          dequeueListener.run();
          receiver.handler().handleMessage(senderAddress, message);
        });
  }

  /** Like {@link #dispatchMessage}. */
  void dispatchFrame(
      Channel channel, String senderAddress, InboundFrame frame, Runnable dequeueListener) {
    ByteBuffer message = frame.getBuffer();
    if (!(frame.findOwner() instanceof Handler owner)) {
      dispatchMessage(channel, senderAddress, message.array(), dequeueListener);
      return;
    }
    getReceiver(channel)
        .submitMessage(
            message.remaining(),
            () -> {
              dequeueListener.run();
              owner.handleBuffer(senderAddress, message);
            });
  }

  /** Returns the memory of an incomplete frame to its handler. */
  void dispatchRelease(Channel channel, InboundFrame frame) {
    if (frame.findOwner() instanceof Handler owner) {
      getReceiver(channel).executor().execute(() -> owner.releaseMessage(frame.getBuffer()));
    }
  }

  void dispatchDisconnect(Channel channel, String address) {
    Receiver receiver = getReceiver(channel);
    receiver.executor().execute(() -> receiver.handler().handleDisconnect(address));
  }

  /** A channel without a handler discards its messages. */
  private Receiver getReceiver(Channel channel) {
    Receiver receiver = receivers.get(channel.ordinal());
    return receiver != null
        ? receiver
        : createReceiver(channel, (_, _) -> {}, defaultExecutor, defaultIoLoop);
  }

  private static Receiver createReceiver(
      Channel channel, Handler handler, Executor executor, IoLoop ioLoop) {
    String label = channel.name().toLowerCase(Locale.ROOT);
    return new Receiver(handler, executor, ioLoop, RECEIVED_BYTES.labelValues(label));
  }
}
