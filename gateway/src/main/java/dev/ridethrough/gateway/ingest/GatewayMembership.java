package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/** The gateways that may be writing to the ledgers: the members, and those that have just left. */
final class GatewayMembership {
  /** A gateway that was suspected falsely joins again within this time, and keeps its requests. */
  private static final long REJOIN_GRACE_MILLIS = 1_000;

  private record Departure(NodeIdentity gateway, long confirmationMillis) {}

  private final Clock clock;
  private final Deque<Departure> departures = new ArrayDeque<>();
  private List<NodeIdentity> memberGateways = List.of();

  GatewayMembership(Clock clock) {
    this.clock = clock;
  }

  void updateMembers(ClusterState state) {
    for (NodeIdentity gateway : memberGateways) {
      if (!state.isMember(gateway)) {
        departures.addLast(
            new Departure(gateway, clock.getMonotonicMillis() + REJOIN_GRACE_MILLIS));
      }
    }
    memberGateways = state.listMembers(NodeIdentity.Role.GATEWAY);
  }

  /** Passes the writer ID of each gateway that has not rejoined in time to {@code handler}. */
  void confirmDepartures(LongConsumer handler) {
    long nowMillis = clock.getMonotonicMillis();
    while (!departures.isEmpty() && departures.getFirst().confirmationMillis <= nowMillis) {
      NodeIdentity gateway = departures.removeFirst().gateway;
      if (!memberGateways.contains(gateway)) {
        handler.accept(gateway.incarnation());
      }
    }
  }

  List<NodeIdentity> listWriters() {
    List<NodeIdentity> gateways = new ArrayList<>(memberGateways);
    departures.forEach(departure -> gateways.add(departure.gateway));
    return gateways;
  }
}
