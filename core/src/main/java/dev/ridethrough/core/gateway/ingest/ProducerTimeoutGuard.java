package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a producer from timing out while its request may be in a gateway that cannot reach the
 * ledger, and so cannot renew it. Shortly before a timeout, the gateways in use write entries. If
 * one does not, the timeouts restart, once for each silence. All times are active times.
 */
final class ProducerTimeoutGuard {
  private static final long HEARTBEAT_LEAD_MILLIS = 3_500;
  private static final long HEARTBEAT_INTERVAL_MILLIS = 400;
  private static final long SILENCE_MILLIS = 1_500;

  /** One entry advances the active time by less. */
  private static final long RESTART_LEAD_MILLIS = 1_100;

  private record Activity(long entryMillis, long admittingMillis) {}

  /** The writers that have admitted batches within one producer timeout. */
  private final Map<Long, Activity> activityByWriterId = new HashMap<>();

  private long heartbeatStartMillis = Long.MAX_VALUE;

  void recordEntry(LedgerRecord.Entry entry, long activeMillis) {
    if (entry.isAdmitting()) {
      activityByWriterId.put(entry.writerId(), new Activity(activeMillis, activeMillis));
    } else {
      activityByWriterId.computeIfPresent(
          entry.writerId(), (_, previous) -> new Activity(activeMillis, previous.admittingMillis));
    }
  }

  /** Returns whether the caller must restart the timeouts. */
  boolean checkGateways(LedgerState state, List<NodeIdentity> gateways) {
    long activeMillis = state.getTime().getActiveMillis();
    long expiryMillis = activeMillis - state.getPlan().source().producerTimeoutMillis();
    activityByWriterId.values().removeIf(activity -> activity.admittingMillis < expiryMillis);
    long remainingMillis =
        state.getProducers().listProducers().stream()
            .filter(producer -> !producer.isTimedOut())
            .mapToLong(producer -> producer.getRenewalActiveMillis() - expiryMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    heartbeatStartMillis =
        remainingMillis > HEARTBEAT_LEAD_MILLIS
            ? Long.MAX_VALUE
            : Math.min(heartbeatStartMillis, activeMillis);
    long silentFromMillis = activeMillis - SILENCE_MILLIS;
    return remainingMillis <= RESTART_LEAD_MILLIS
        && heartbeatStartMillis <= silentFromMillis
        && activityByWriterId
            .entrySet()
            .removeIf(
                writer ->
                    writer.getValue().entryMillis <= silentFromMillis
                        && gateways.stream()
                            .anyMatch(gateway -> gateway.incarnation() == writer.getKey()));
  }

  boolean isHeartbeatDue(long writerId, long activeMillis) {
    Activity activity =
        heartbeatStartMillis <= activeMillis ? activityByWriterId.get(writerId) : null;
    return activity != null && activeMillis - activity.entryMillis >= HEARTBEAT_INTERVAL_MILLIS;
  }
}
