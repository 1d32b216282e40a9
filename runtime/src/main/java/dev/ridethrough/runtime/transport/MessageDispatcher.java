package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.node.Transport.Handler;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Passes events to the channels' handlers on their agents' threads. Thread-safe. */
final class MessageDispatcher {
  private record Receiver(
      Handler handler, Executor executor, IoLoop ioLoop, CounterDataPoint receivedBytes) {}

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

  /** Runs {@code dequeueListener} when the message leaves the agent's queue. */
  void dispatchMessage(
      Channel channel, String senderAddress, byte[] message, Runnable dequeueListener) {
    Receiver receiver = getReceiver(channel);
    receiver.receivedBytes().inc(message.length);
    Runnable task =
        () -> {
          dequeueListener.run();
          receiver.handler().handleMessage(senderAddress, message);
        };
    receiver.executor().execute(receiver.handler().requiresStep() ? task : new PassiveTask(task));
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
