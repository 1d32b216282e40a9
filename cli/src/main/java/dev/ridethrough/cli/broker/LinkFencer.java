package dev.ridethrough.cli.broker;

import java.util.Objects;
import java.util.OptionalInt;

/**
 * Makes the active controller take the leaderships from brokers with a congested or a broken link.
 * A fenced broker's next heartbeat unfences it, and it is an in-sync replica once it keeps up.
 */
record LinkFencer(
    int nodeId,
    int brokerCount,
    KafkaServer server,
    CongestionMonitor monitor,
    BrokenLinkDetector detector) {

  /** Runs every {@link CongestionMonitor#PROBE_INTERVAL_MILLIS}. */
  void fenceBrokers() {
    if (!Objects.equals(server.getQuorumLeaderId(), nodeId)) {
      return;
    }
    OptionalInt congestedId = monitor.findOnlyCongestedBroker();
    if (congestedId.isPresent() && server.isRedundantReplica(congestedId.getAsInt())) {
      server.fenceBroker(congestedId.getAsInt(), "its network link is congested");
    }
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      if (detector.hasBrokenLink(brokerId)
          && server.isReplaceableLeader(brokerId, detector::hasIntactLinks)) {
        server.fenceBroker(brokerId, "its link to another broker is broken");
      }
    }
  }
}
