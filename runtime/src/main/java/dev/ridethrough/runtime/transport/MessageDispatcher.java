package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.node.Transport.Handler;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Passes events to the channels' handlers on their agents' threads. */
final class MessageDispatcher {
  private record Receiver(Handler handler, Executor executor) {}

  private static final Counter RECEIVED_BYTES =
      Counter.builder()
          .name("ridethrough_received_bytes")
          .help("Bytes of the messages from other nodes, without framing and TLS")
          .labelNames("channel")
          .withoutExemplars()
          .register();

  private final Receiver discardingReceiver;
  private final Map<Channel, Receiver> receivers = new ConcurrentHashMap<>();

  MessageDispatcher(Executor defaultExecutor) {
    discardingReceiver = new Receiver((_, _) -> {}, defaultExecutor);
  }

  void setHandler(Channel channel, Handler handler) {
    setHandler(channel, handler, discardingReceiver.executor());
  }

  void setHandler(Channel channel, Handler handler, Executor executor) {
    receivers.put(channel, new Receiver(handler, executor));
  }

  /** Runs {@code dequeueListener} when the message leaves the agent's queue. */
  void dispatchMessage(
      Channel channel, String senderAddress, byte[] message, Runnable dequeueListener) {
    RECEIVED_BYTES.labelValues(channel.name().toLowerCase(Locale.ROOT)).inc(message.length);
    Receiver receiver = receivers.getOrDefault(channel, discardingReceiver);
    receiver
        .executor()
        .execute(
            () -> {
              dequeueListener.run();
              receiver.handler().handleMessage(senderAddress, message);
            });
  }

  void dispatchDisconnect(Channel channel, String address) {
    Receiver receiver = receivers.getOrDefault(channel, discardingReceiver);
    receiver.executor().execute(() -> receiver.handler().handleDisconnect(address));
  }
}
