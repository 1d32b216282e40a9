package dev.ridethrough.core.merge;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.Transport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends merge messages directly or through a third node. Two healthy workers may be unable to reach
 * each other, which no watcher sees. See {@code journal/partial-connectivity.md}.
 */
public final class MergeRelay {
  /** The way to a peer. {@code relayAddress} is null for the direct link. */
  public record Route(String peerAddress, @Nullable String relayAddress) {}

  private MergeRelay() {}

  /**
   * Forwards messages and appends results for other nodes, and gives {@code handler} the rest with
   * their way back.
   */
  public static void setHandler(
      NodeEnvironment environment, BiConsumer<Route, MergeMessage> handler) {
    Transport transport = environment.transport();
    transport.setHandler(
        Transport.Channel.MERGE,
        (senderAddress, bytes) -> {
          MergeMessage message = MergeMessage.decodeMessage(bytes);
          if (message instanceof MergeMessage.AppendRequest request) {
            appendForRoot(environment, new Route(senderAddress, null), request);
          } else if (message instanceof MergeMessage.KeepAlive keepAlive && !keepAlive.isReply()) {
            sendMessage(
                environment,
                new Route(senderAddress, null),
                new MergeMessage.KeepAlive(keepAlive.jobId(), true));
          } else if (!(message instanceof MergeMessage.Relayed relayed)) {
            handler.accept(new Route(senderAddress, null), message);
          } else if (relayed.targetAddress().equals(environment.identity().address())) {
            handler.accept(new Route(relayed.originAddress(), senderAddress), relayed);
          } else {
            transport.sendMessage(relayed.targetAddress(), Transport.Channel.MERGE, bytes);
          }
        });
  }

  private static void appendForRoot(
      NodeEnvironment environment, Route returnRoute, MergeMessage.AppendRequest request) {
    MergeMessage response = new MergeMessage.AppendResponse(request.jobId(), request.sequence());
    ResultAppender.appendToTopic(
        environment,
        request.jobId(),
        request.record(),
        Callback.of(_ -> sendMessage(environment, returnRoute, response), _ -> {}));
  }

  public static void sendMessage(NodeEnvironment environment, Route route, MergeMessage message) {
    Transport transport = environment.transport();
    if (route.relayAddress() == null) {
      transport.sendMessage(route.peerAddress(), Transport.Channel.MERGE, message.encodeMessage());
    } else {
      MergeMessage relayed =
          new MergeMessage.Relayed(
              message.jobId(), environment.identity().address(), route.peerAddress(), message);
      transport.sendMessage(route.relayAddress(), Transport.Channel.MERGE, relayed.encodeMessage());
    }
  }
}
