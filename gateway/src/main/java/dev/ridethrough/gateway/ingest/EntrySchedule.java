package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.commit.AdmissionTable;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LateInputTable;
import dev.ridethrough.gateway.ledger.LedgerReplica;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;

/**
 * Decides when a gateway writes a ledger entry. Where any gateway's entry would do, the author of
 * the latest entry goes first, and the others follow only if it has not.
 */
final class EntrySchedule {
  /** The interval of group commits while further requests are about to join them. */
  private static final long COMMIT_INTERVAL_MILLIS = 50;

  private static final long URGENT_COMMIT_INTERVAL_MILLIS = 10;
  private static final long DRAIN_HEARTBEAT_INTERVAL_MILLIS = 200;

  /** The interval of entries that only advance the active time or renew producers. */
  private static final long TICK_INTERVAL_MILLIS = 500;

  private static final long SHORT_TICK_INTERVAL_MILLIS = 100;

  private static final long MIN_FOLLOWER_DELAY_MILLIS = 100;
  private static final long CLOCK_CHECK_INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final LedgerWriter writer;
  private final AdmissionTable admissions;
  private final long followerDelayMillis;
  private long delayMillis;
  private long applyTimeMillis;

  EntrySchedule(NodeEnvironment environment, LedgerWriter writer, AdmissionTable admissions) {
    this.clock = environment.clock();
    this.writer = writer;
    this.admissions = admissions;
    this.followerDelayMillis =
        MIN_FOLLOWER_DELAY_MILLIS + environment.random().nextLong(MIN_FOLLOWER_DELAY_MILLIS);
  }

  void handleEntry(LedgerRecord.Entry entry) {
    delayMillis = entry.writerId() == writer.getWriterId() ? 0 : followerDelayMillis;
    applyTimeMillis = clock.getMonotonicMillis();
  }

  /**
   * While {@code isAnyGatewaySilent}, entries are frequent: only the link between the two may have
   * failed, and the other gateway must not close without this one. A gateway that is not {@code
   * isReachable} for producers does not advance their timeouts.
   */
  boolean isEntryDue(LedgerReplica replica, boolean isAnyGatewaySilent, boolean isReachable) {
    if (writer.hasUnappliedEntry()) {
      return false;
    }
    long sinceSendMillis = clock.getMonotonicMillis() - writer.getSendTimeMillis();
    return writer.getAppliedSequence() == 0
        || isCommitDue(sinceSendMillis)
        || isDrainReportDue(replica.getState(), sinceSendMillis)
        || isProposalDue(replica.getPolicy(), isAnyGatewaySilent)
        || isTickDue(replica, isReachable)
        || isCloseDue(
            replica, writer.estimateClockMillis(), getCloseDelayMillis(isAnyGatewaySilent))
        || isClockCheckDue(replica, sinceSendMillis)
        || (isAnyGatewaySilent
            && admissions.isAdmitting()
            && sinceSendMillis >= COMMIT_INTERVAL_MILLIS);
  }

  /** The admitting gateways race, so that a slow one delays no close. */
  private long getCloseDelayMillis(boolean isAnyGatewaySilent) {
    return isAnyGatewaySilent || admissions.isAdmitting() ? 0 : delayMillis;
  }

  /** Returns the time until an urgent entry may be due, at most {@code maxIntervalMillis}. */
  long getIdleIntervalMillis(LedgerState state, long maxIntervalMillis) {
    if (!state.getWatermark().isLive()) {
      return maxIntervalMillis;
    }
    if (writer.isUrgent() && !writer.hasUnappliedEntry()) {
      return 1;
    }
    long watermarkMillis =
        writer.estimateCloseClockMillis() - state.getPlan().source().watermarkDelayMillis();
    long closeMillis = state.getPlan().getLastCloseTime(watermarkMillis + maxIntervalMillis);
    return closeMillis > watermarkMillis ? closeMillis - watermarkMillis : maxIntervalMillis;
  }

  private boolean isCommitDue(long sinceSendMillis) {
    if (writer.hasCommands() || admissions.hasWaitingBatches()) {
      return admissions.getAttemptCount() == 0
          || sinceSendMillis
              >= (writer.isUrgent() ? URGENT_COMMIT_INTERVAL_MILLIS : COMMIT_INTERVAL_MILLIS)
          || writer.hasSourceReport();
    }
    return writer.hasRenewals() && sinceSendMillis >= TICK_INTERVAL_MILLIS;
  }

  private boolean isDrainReportDue(LedgerState state, long sinceSendMillis) {
    LatePosition reportedPosition = state.getWriters().getDrainedPosition(writer.getWriterId());
    if (reportedPosition.isBefore(state.getPosition())) {
      return sinceSendMillis >= DRAIN_HEARTBEAT_INTERVAL_MILLIS
          || reportedPosition.isBefore(admissions.computeDrainedPosition());
    }
    // An early drain is reported or withdrawn at once.
    return state.getWriters().isAdmitting(writer.getWriterId())
        && !reportedPosition.equals(
            admissions.computeDrainedPosition().selectLater(state.getPosition()));
  }

  /**
   * An admitting gateway does not wait for the author, because its requests may await the close.
   */
  private boolean isProposalDue(WatermarkPolicy policy, boolean isAnyGatewaySilent) {
    return policy.hasUnloggedDecision()
        && (isAnyGatewaySilent
            || admissions.isAdmitting()
            || clock.getMonotonicMillis() - applyTimeMillis >= delayMillis);
  }

  private boolean isTickDue(LedgerReplica replica, boolean isReachable) {
    LedgerState state = replica.getState();
    WatermarkPolicy policy = replica.getPolicy();
    long quietMillis = clock.getMonotonicMillis() - applyTimeMillis - delayMillis;
    // A leader whose clock is ahead keeps a job from turning live, and only an entry retests that.
    if (policy.hasShortTimeout() || policy.getWatermark().isLiveModeDue(clock.getEpochMillis())) {
      return quietMillis >= SHORT_TICK_INTERVAL_MILLIS;
    }
    return state.getSealedPosition().isBefore(state.getPosition())
        ? quietMillis >= DRAIN_HEARTBEAT_INTERVAL_MILLIS
        : quietMillis >= TICK_INTERVAL_MILLIS && isReachable && policy.hasRunningTimeout();
  }

  /** Only an own entry shows that a clock of the log that was behind has been corrected. */
  private boolean isClockCheckDue(LedgerReplica replica, long sinceSendMillis) {
    return sinceSendMillis >= CLOCK_CHECK_INTERVAL_MILLIS
        && isCloseDue(replica, clock.getEpochMillis(), CLOCK_CHECK_INTERVAL_MILLIS);
  }

  private boolean isCloseDue(LedgerReplica replica, long logClockMillis, long closeDelayMillis) {
    long clockMillis = Math.min(logClockMillis, clock.getEpochMillis());
    LateInputTable lateInput = replica.getState().findLateInput();
    return replica.getPolicy().isDecisionDue(clockMillis - closeDelayMillis)
        || (lateInput != null && lateInput.isPositionDue(logClockMillis - closeDelayMillis));
  }
}
