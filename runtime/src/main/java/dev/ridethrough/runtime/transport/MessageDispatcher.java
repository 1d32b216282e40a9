package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.node.Transport.Handler;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Passes events to the channels' handlers on the agent's thread. */
final class MessageDispatcher {
  private static final Handler DISCARDING_HANDLER = (_, _) -> {};

  private static final Counter RECEIVED_BYTES =
      Counter.builder()
          .name("ridethrough_received_bytes")
          .help("Bytes of the messages from other nodes, without framing and TLS")
          .labelNames("channel")
          .withoutExemplars()
          .register();

  private final Executor agentExecutor;
  private final Map<Channel, Handler> handlers = new ConcurrentHashMap<>();

  MessageDispatcher(Executor agentExecutor) {
    this.agentExecutor = agentExecutor;
  }

  void setHandler(Channel channel, Handler handler) {
    handlers.put(channel, handler);
  }

  /** Runs {@code dequeueListener} when the message leaves the agent's queue. */
  void dispatchMessage(
      Channel channel, String senderAddress, byte[] message, Runnable dequeueListener) {
    RECEIVED_BYTES.labelValues(channel.name().toLowerCase(Locale.ROOT)).inc(message.length);
    agentExecutor.execute(
        () -> {
          dequeueListener.run();
          handlers.getOrDefault(channel, DISCARDING_HANDLER).handleMessage(senderAddress, message);
        });
  }

  void dispatchDisconnect(Channel channel, String address) {
    agentExecutor.execute(
        () -> handlers.getOrDefault(channel, DISCARDING_HANDLER).handleDisconnect(address));
  }
}
