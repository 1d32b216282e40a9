package dev.ridethrough.postgres;

import dev.ridethrough.postgres.transport.ClientChannel;
import io.netty.channel.Channel;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes over the clients that have sent their login. Its methods run on the event loop. */
interface SessionHost {
  /**
   * Returns where the client's further messages go. {@code parameters} are those of its startup.
   */
  ClientChannel startSession(
      Channel channel, Map<String, String> parameters, @Nullable String token);

  void cancelStatement(long cancelKey);
}
