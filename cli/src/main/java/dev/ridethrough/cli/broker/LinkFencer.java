package dev.ridethrough.cli.broker;

import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Makes the active controller take the leaderships from brokers with a congested or a broken link.
 * A fenced broker's next heartbeat unfences it, and it is an in-sync replica once it keeps up.
 */
record LinkFencer(
    int nodeId,
    BrokerTopology topology,
    KafkaServer server,
    CongestionMonitor monitor,
    BrokenLinkDetector detector) {
  private static final String BROKEN_LINK_REASON = "its link to another controller is broken";

  /** Runs every {@link CongestionMonitor#PROBE_INTERVAL_MILLIS}. */
  void fenceBrokers() {
    if (!Objects.equals(server.getQuorumLeaderId(), nodeId)) {
      return;
    }
    if (detector.hasBrokenLink(nodeId)
        && IntStream.range(0, topology.listControllers().size())
            .anyMatch(detector::hasIntactLinks)) {
      // The broker at the other end would give its rack's clients stale metadata.
      server.resignController(BROKEN_LINK_REASON);
      return;
    }
    OptionalInt congestedId = monitor.findOnlyCongestedBroker();
    if (congestedId.isPresent() && server.isRedundantReplica(congestedId.getAsInt())) {
      server.fenceBroker(congestedId.getAsInt(), "its network link is congested");
    }
    for (int brokerId = 0; brokerId < topology.brokers().size(); brokerId++) {
      if (detector.hasBrokenLink(brokerId)
          && server.isReplaceableLeader(brokerId, detector::hasIntactLinks)) {
        server.fenceBroker(brokerId, BROKEN_LINK_REASON);
      }
    }
  }
}
