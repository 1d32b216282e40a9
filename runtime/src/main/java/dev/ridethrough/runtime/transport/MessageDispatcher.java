package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.node.Transport.Handler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Passes events to the channels' handlers on the agent's thread. */
final class MessageDispatcher {
  private static final Handler DISCARDING_HANDLER = (_, _) -> {};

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
