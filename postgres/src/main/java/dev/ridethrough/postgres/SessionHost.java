package dev.ridethrough.postgres;

import dev.ridethrough.postgres.transport.ClientChannel;
import io.netty.channel.Channel;
import java.util.Map;

/** Takes over the clients that have logged in. Its methods run on the event loop. */
interface SessionHost {
  /**
   * Returns where the client's further messages go. {@code parameters} are those of its startup.
   */
  ClientChannel startSession(Channel channel, Map<String, String> parameters);

  void cancelStatement(long cancelKey);
}
