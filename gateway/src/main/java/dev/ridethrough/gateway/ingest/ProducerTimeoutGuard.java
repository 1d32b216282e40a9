package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.ProducerTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a producer from timing out while its request may be in a gateway that cannot reach the
 * ledger, and so cannot renew it. A timeout takes effect only once each gateway in use has created
 * an entry after its deadline. If one does not, the timeouts restart, once for each silence. All
 * times are active times.
 */
final class ProducerTimeoutGuard {
  private static final long SILENCE_MILLIS = 1_500;

  /** Added to the producer timeout, because a load balancer spreads rare requests over gateways. */
  private static final long ACTIVITY_RETENTION_MILLIS = 60_000;

  /**
   * The ledger has every command that the writer had queued by {@code flushedMillis}. A writer
   * reads each entry back before it creates the next, so that is the time of the entry before its
   * latest complete one.
   */
  private record Activity(long entryMillis, long flushedMillis, long requestMillis) {}

  /** The writers in use. */
  private final Map<Long, Activity> activityByWriterId = new HashMap<>();

  /** The earliest end of a running timeout at the latest check. */
  private long deadlineMillis = Long.MAX_VALUE;

  void recordEntry(LedgerRecord.Entry entry, long activeMillis) {
    Activity previous = activityByWriterId.get(entry.writerId());
    boolean hasRequest =
        entry.isAdmitting()
            || entry.commands().stream().anyMatch(ProducerTimeoutGuard::impliesRequest);
    if (previous == null && hasRequest) {
      activityByWriterId.put(entry.writerId(), new Activity(activeMillis, 0, activeMillis));
    } else if (previous != null) {
      boolean isDeferred = entry.commands().contains(new LedgerCommand.DeferExpiry());
      activityByWriterId.put(
          entry.writerId(),
          new Activity(
              activeMillis,
              isDeferred ? previous.flushedMillis : previous.entryMillis,
              hasRequest ? activeMillis : previous.requestMillis));
    }
    if (isTimeoutDue(activeMillis)
        && entry.commands().stream().anyMatch(LedgerCommand.RenewAllProducers.class::isInstance)) {
      activityByWriterId.values().removeIf(activity -> isSilent(activity, activeMillis));
    }
  }

  /** Returns the command that ends or restarts the timeouts that are due, or null to wait. */
  @Nullable LedgerCommand checkGateways(
      LedgerState state, ProducerTable producers, List<NodeIdentity> gateways) {
    long activeMillis = state.getTime().getActiveMillis();
    long timeoutMillis = ProducerState.getTimeoutMillis(state.getPlan().source());
    deadlineMillis =
        producers.listProducers().stream()
            .filter(producer -> !producer.isTimedOut())
            .mapToLong(producer -> producer.getRenewalActiveMillis() + timeoutMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    long expiryMillis = activeMillis - timeoutMillis - ACTIVITY_RETENTION_MILLIS;
    activityByWriterId.values().removeIf(activity -> activity.requestMillis < expiryMillis);
    if (!isTimeoutDue(activeMillis)) {
      return null;
    }
    List<Activity> activities =
        gateways.stream()
            .map(gateway -> activityByWriterId.get(gateway.incarnation()))
            .filter(Objects::nonNull)
            .toList();
    long confirmedMillis =
        activities.stream().mapToLong(Activity::flushedMillis).min().orElse(activeMillis);
    if (confirmedMillis >= deadlineMillis) {
      return new LedgerCommand.ExpireProducers(confirmedMillis);
    }
    return activities.stream().anyMatch(activity -> isSilent(activity, activeMillis))
        ? new LedgerCommand.RenewAllProducers()
        : null;
  }

  /** Returns whether the writer was in use. */
  boolean removeWriter(long writerId) {
    return activityByWriterId.remove(writerId) != null;
  }

  boolean isTimeoutDue(long activeMillis) {
    return deadlineMillis <= activeMillis;
  }

  boolean isHeartbeatDue(long writerId, long activeMillis) {
    Activity activity = isTimeoutDue(activeMillis) ? activityByWriterId.get(writerId) : null;
    return activity != null && activity.flushedMillis < deadlineMillis;
  }

  private boolean isSilent(Activity activity, long activeMillis) {
    return activity.flushedMillis < deadlineMillis
        && activeMillis - Math.max(deadlineMillis, activity.entryMillis) >= SILENCE_MILLIS;
  }

  /** An overloaded gateway may refuse every request, and then only renews their producers. */
  private static boolean impliesRequest(LedgerCommand command) {
    return command instanceof LedgerCommand.Commit
        || command instanceof LedgerCommand.RenewProducer
        || command instanceof LedgerCommand.HoldWindows;
  }
}
