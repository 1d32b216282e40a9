package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the gateways for which a live job's close should not wait. It probes them directly, because
 * during a failover of the log every gateway is silent in the ledger. See {@code
 * journal/ingest-waits.md}.
 */
final class GatewayFailureDetector {
  /** Probes start this long before a close, so that a silent gateway is known by then. */
  private static final long PROBE_LEAD_MILLIS = 400;

  /** A close goes on without a gateway that has sent no response and no entry for this long. */
  private static final long REMOVAL_SILENCE_MILLIS = 180;

  private final Clock clock;
  private final PeerMonitor peers;
  private final JobState job;

  /** When each writer's latest entry was applied, for {@link #REMOVAL_SILENCE_MILLIS}. */
  private final Map<Long, Long> recentEntryTimesMillis = new HashMap<>();

  private List<NodeIdentity> gatewayFailureDetector = List.of();
  private boolean isCloseNear;

  GatewayFailureDetector(Clock clock, PeerMonitor peers, JobState job) {
    this.clock = clock;
    this.peers = peers;
    this.job = job;
  }

  void recordEntry(long writerId) {
    recentEntryTimesMillis.put(writerId, clock.getMonotonicMillis());
  }

  /** Probes {@code gateways} from shortly before a close until it is sealed. */
  void probeGateways(List<NodeIdentity> gateways, boolean isLive, long ledgerClockMillis) {
    long expiryMillis = clock.getMonotonicMillis() - REMOVAL_SILENCE_MILLIS;
    recentEntryTimesMillis.values().removeIf(timeMillis -> timeMillis <= expiryMillis);
    long watermarkMillis =
        ledgerClockMillis + PROBE_LEAD_MILLIS - job.getPlan().source().watermarkDelayMillis();
    isCloseNear =
        isLive && job.getPlan().getLastWindowEnd(watermarkMillis) > job.getClosedTimeMillis();
    gatewayFailureDetector =
        isCloseNear ? gateways.stream().filter(peers::isSilent).toList() : List.of();
  }

  boolean isCloseNear() {
    return isCloseNear;
  }

  boolean hasAny() {
    return !gatewayFailureDetector.isEmpty();
  }

  boolean containsWriter(long writerId) {
    return gatewayFailureDetector.stream().anyMatch(gateway -> gateway.incarnation() == writerId);
  }

  /** Returns the silent writers for which a close at {@code closeMillis} would wait. */
  List<Long> listBlockingWriters(LedgerState state, long closeMillis) {
    return gatewayFailureDetector.stream()
        .filter(gateway -> peers.getSilenceMillis(gateway) >= REMOVAL_SILENCE_MILLIS)
        .map(NodeIdentity::incarnation)
        .filter(id -> !recentEntryTimesMillis.containsKey(id))
        .filter(id -> state.getWriters().getDrainedPosition(id).timeMillis() < closeMillis)
        .toList();
  }
}
