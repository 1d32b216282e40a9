package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourceMode;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.source.SourceState;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rules that give a job's watermark from its records, its producers and the clock. */
public final class JobWatermark {
  /** How close to the clock the watermark of a job with a long delay must come, beyond it. */
  private static final long LIVE_MARGIN_MILLIS = 30_000;

  /** A result counts as due this much earlier, so that a hold has ended by its window's close. */
  private static final long DUE_MARGIN_MILLIS = 500;

  private final Supplier<JobPlan> planSupplier;
  private final LedgerTime time;
  private final ProducerTable producers;

  private final EventTimeProgress progress;
  private final SourceState source;
  private long recordActiveMillis;
  private long forcedMillis;

  /** The latest input time that was current on arrival. Not stored: the next such input sets it. */
  private long currentInputMillis = Long.MAX_VALUE;

  private boolean isLive;

  JobWatermark(
      Supplier<JobPlan> planSupplier,
      LedgerTime time,
      ProducerTable producers,
      SourceState source) {
    this.planSupplier = planSupplier;
    this.time = time;
    this.producers = producers;
    this.progress = new EventTimeProgress(time);

    this.source = source;
    isLive = planSupplier.get().source().mode() == SourceMode.LIVE;
  }

  void readFrom(ByteReader reader, int ledgerVersion) {
    progress.readFrom(reader, ledgerVersion);
    recordActiveMillis = reader.readVarLong();
    forcedMillis = reader.readVarLong();
    isLive = reader.readBoolean();
  }

  void writeTo(ByteWriter writer) {
    progress.writeTo(writer);
    writer.writeVarLong(recordActiveMillis).writeVarLong(forcedMillis).writeBoolean(isLive);
  }

  public boolean isLive() {
    return isLive;
  }

  /** Returns whether only a declared or forced watermark closes windows, and no record's time. */
  public boolean requiresDeclaredWatermark() {
    SourcePlan sourcePlan = planSupplier.get().source();
    return !isLive && sourcePlan.mode() == SourceMode.BACKFILL && sourcePlan.kafka() == null;
  }

  /** {@code newPanes} is empty for a repeated batch. */
  void addBatch(EventTimeSummary summary, TimeRanges newPanes, @Nullable ProducerHeaders producer) {
    if (requiresDeclaredWatermark()) {
      return;
    }
    if (planSupplier.get().source().kafka() == null) {
      progress.addBatch(summary, newPanes, producer);
    } else {
      progress.addSummary(summary, producer);
    }
    recordActiveMillis = time.getActiveMillis();
  }

  /** Returns whether a backfill would reach {@code timeMillis} only by an unconfirmed jump. */
  boolean isUnconfirmed(long timeMillis) {
    return isAwaitingConfirmation()
        && timeMillis - progress.getConfirmedMillis() > EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
  }

  /** Returns whether the job is a backfill, and the first of {@code panes} is long overdue. */
  boolean hasBackfillPane(TimeRanges panes) {
    return !isLive && hasOverduePane(panes);
  }

  /** Returns whether the first of {@code panes}, which is not empty, is long overdue. */
  boolean hasOverduePane(TimeRanges panes) {
    long endMillis =
        planSupplier
            .get()
            .createUnsplitPaneLayout()
            .getPaneEnd(panes.ranges().getFirst().startMillis());
    return endMillis + getDelayMillis()
        < time.getAppendTimeMillis() - EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
  }

  /** Confirms the jump that is due, also in the producers' watermarks. */
  void confirmJumps() {
    progress.updateConfirmedTime();
    for (ProducerState producer : producers.listProducers()) {
      producer.acceptConfirmedJump(this);
    }
  }

  void forceWatermark(long timeMillis) {
    forcedMillis = Math.max(forcedMillis, timeMillis);
  }

  /** Applies the transitions that the passage of time causes in a backfill. */
  void updateMode(long clockMillis, boolean isLoggedLive) {
    if (isAwaitingCorroboration()
        && time.getActiveMillis() - recordActiveMillis
            >= planSupplier.get().source().producerTimeoutMillis()) {
      progress.getTracker().acceptLeadingTime();
    }
    progress.updateConfirmedTime();
    if (!isLive && isInputCurrent()) {
      currentInputMillis = computeInputMillis();
    }
    isLive |= isLoggedLive || isNearTime(time.getAppendTimeMillis(), clockMillis);
  }

  /** Returns whether a backfill would turn live if the leader's clock were {@code clockMillis}. */
  public boolean isLiveModeDue(long clockMillis) {
    return !isLive && isNearTime(clockMillis, clockMillis);
  }

  /** Omits the holds of unparsed requests, which a real-time job could renew for ever. */
  private boolean isNearTime(long timeMillis, long clockMillis) {
    long unclampedMillis = Math.min(computeProgress(clockMillis), getEventTimeHoldMillis());
    return Math.max(forcedMillis, unclampedMillis) >= timeMillis - getLiveLagMillis();
  }

  /** Returns whether the input has reached the clock at some time, and was not contradicted. */
  boolean hasCurrentInput() {
    return isInputCurrent() || computeInputMillis() >= currentInputMillis;
  }

  private boolean isInputCurrent() {
    return computeInputMillis() >= time.getAppendTimeMillis() - getLiveLagMillis();
  }

  /** Returns the watermark without any hold, if all jumps were confirmed. */
  private long computeInputMillis() {
    return Math.max(
        computeProgress(time.getAppendTimeMillis()),
        progress.getTracker().getReachedMillis() - getDelayMillis());
  }

  private long getLiveLagMillis() {
    return Math.max(EventTimeSummary.CLOCK_TOLERANCE_MILLIS, getDelayMillis() + LIVE_MARGIN_MILLIS);
  }

  /** Returns whether the job has rows, and by the clock none of their windows is due yet. */
  boolean precedesFirstResult(TimeRanges populatedTimes) {
    long dueMillis = time.getAppendTimeMillis() + DUE_MARGIN_MILLIS - getDelayMillis();
    return populatedTimes.hasAny()
        && planSupplier.get().getLastWindowEnd(dueMillis)
            <= populatedTimes.ranges().getFirst().startMillis();
  }

  boolean isAwaitingConfirmation() {
    return !isLive && progress.hasUnconfirmedJump();
  }

  /**
   * Returns whether a backfill's last record would close a window, but no second record agrees with
   * it. If it is within the longest window plus the clock tolerance, it counts once input has
   * stopped for the timeout.
   */
  boolean isAwaitingCorroboration() {
    long reachedMillis = progress.getTracker().getReachedMillis();
    long maxInlierTimeMillis = progress.getTracker().getLeadingMillis();
    return !isLive
        && maxInlierTimeMillis - reachedMillis
            <= planSupplier.get().getLongestWindowMillis() + EventTimeSummary.CLOCK_TOLERANCE_MILLIS
        && planSupplier.get().getLastWindowEnd(maxInlierTimeMillis - getDelayMillis())
            > planSupplier.get().getLastWindowEnd(reachedMillis - getDelayMillis());
  }

  public long computeWatermark(long clockMillis) {
    return Math.max(forcedMillis, Math.min(computeUnheldWatermark(clockMillis), getHoldMillis()));
  }

  /**
   * Returns the lowest watermark for a new hold of a refused or overtaken request. It omits the
   * holds of the same kind, or requests with old records would pass one hold on for ever.
   */
  long computeMinHold(ProducerKey key, long clockMillis) {
    return limitByHold(
        limitByHold(computeWithoutRefusals(clockMillis), producers.findRefusedRequests()),
        key.isOvertakenRequest() ? null : producers.findOldestOvertakenRequest());
  }

  private long computeWithoutRefusals(long clockMillis) {
    return Math.min(computeUnheldWatermark(clockMillis), getInputHoldMillis());
  }

  /** Returns the lowest hold for refused anonymous requests, if only such holds delay a close. */
  public @Nullable ProducerState findDelayingRefusal(long clockMillis) {
    ProducerState hold =
        producers.findRefusedRequests() instanceof ProducerState allRequests
            ? allRequests
            : producers.findOldestRefusedBatch();
    return hold != null
            && roundWatermark(hold.getWatermarkMillis())
                < roundWatermark(computeWithoutRefusals(clockMillis))
        ? hold
        : null;
  }

  /** Returns the lowest watermark that closes and finalizes the same windows as the argument. */
  long roundWatermark(long timeMillis) {
    JobPlan plan = planSupplier.get();
    LatenessPlan lateness = plan.source().lateness();
    long endMillis = plan.getLastCloseTime(timeMillis);
    if (lateness == null) {
      return endMillis;
    }
    long finalMillis = plan.getLastFinalEnd(Math.max(0, timeMillis - lateness.allowedMillis()));
    return finalMillis > 0
        ? Math.max(endMillis, finalMillis + lateness.allowedMillis())
        : endMillis;
  }

  long computeUnheldWatermark(long clockMillis) {
    return Math.min(computeProgress(clockMillis), clockMillis - getDelayMillis());
  }

  /** Returns the producer or source topic that limits the watermark, if any does. */
  public @Nullable String findHolderName(long clockMillis) {
    if (findDelayingRefusal(clockMillis) instanceof ProducerState refusal) {
      return refusal.getId();
    }
    long holdMillis = getInputHoldMillis();
    if (holdMillis > Math.min(computeProgress(clockMillis), clockMillis)) {
      return null;
    }
    ProducerState holder = producers.getMinWatermarkProducer();
    return holder != null && holder.getWatermarkMillis() == holdMillis
        ? holder.getId()
        : Objects.requireNonNull(planSupplier.get().source().kafka()).formatProducerId();
  }

  /** Returns the latest batch's leading time of the producer with the lowest watermark, or 0. */
  public long getHolderLeadingMillis() {
    ProducerState holder = producers.getMinWatermarkProducer();
    return holder == null ? 0 : holder.getRun().getTracker().getLeadingMillis();
  }

  /** Returns null for a job without a Kafka source. */
  public @Nullable SourceStatus findSourceStatus(long closingMillis, long clockMillis) {
    KafkaEndpoint endpoint = planSupplier.get().source().kafka();
    if (!isLive && !hasExplicitIdleTimeout() && source.getFinalEventTimeMillis() > 0) {
      return source.createIdleBackfillStatus(
          findLastSourceWindowEnd() > closingMillis, clockMillis);
    }
    return endpoint == null
        ? null
        : source.createStatus(
            endpoint.formatProducerId().equals(findHolderName(clockMillis)),
            isLive ? closingMillis : 0,
            clockMillis);
  }

  private long getHoldMillis() {
    return limitByHold(
        limitByHold(getEventTimeHoldMillis(), producers.findRefusedRequests()),
        producers.findOldestOvertakenRequest());
  }

  /** Of the holds that follow from known event times. */
  private long getEventTimeHoldMillis() {
    return limitByHold(getInputHoldMillis(), producers.findOldestRefusedBatch());
  }

  /** Of named producers and the Kafka source, which never times out: its messages stay readable. */
  private long getInputHoldMillis() {
    long sourceMillis =
        planSupplier.get().source().kafka() == null ? Long.MAX_VALUE : source.getWatermarkMillis();
    return limitByHold(sourceMillis, producers.getMinWatermarkProducer());
  }

  private static long limitByHold(long timeMillis, @Nullable ProducerState holder) {
    return holder == null ? timeMillis : Math.min(timeMillis, holder.getWatermarkMillis());
  }

  private long computeProgress(long clockMillis) {
    if (isLive || hasSingleRecordTimeoutElapsed(clockMillis)) {
      return clockMillis - getDelayMillis();
    }
    long eventTimeMillis =
        planSupplier.get().source().mode() == SourceMode.BACKFILL
            ? source.findMaxReachedMillis()
            : progress.getConfirmedMillis();
    return Math.max(
        Math.max(eventTimeMillis - getDelayMillis(), findSourceEndMillis()),
        producers.getMaxDeclaredWatermarkMillis());
  }

  /**
   * Returns the watermark that finalizes the windows of a source that has ended, or closes those of
   * an idle topic, or else 0. A paused load looks like a finished one, so only an explicit {@code
   * idle_timeout} closes a window that the messages have not passed.
   */
  private long findSourceEndMillis() {
    if (source.hasEnded() && source.getRowsEndMillis() > 0) {
      LatenessPlan lateness = planSupplier.get().source().lateness();
      return planSupplier.get().findLastActiveEnd(source.getRowsEndMillis() - 1)
          + (lateness == null ? 0 : lateness.allowedMillis());
    }
    return hasExplicitIdleTimeout() ? findLastSourceWindowEnd() : 0;
  }

  private long findLastSourceWindowEnd() {
    long timeMillis = source.getFinalEventTimeMillis();
    return timeMillis == 0 ? 0 : planSupplier.get().findLastActiveEnd(timeMillis);
  }

  private boolean hasExplicitIdleTimeout() {
    KafkaEndpoint endpoint = planSupplier.get().source().kafka();
    return endpoint != null && endpoint.idleTimeoutMillis() != null;
  }

  /**
   * A job's only record, stamped with the current time, may open a live stream or carry a wrong
   * clock. The decision waits until its first window is due, and at least for the confirmation
   * delay, so that a backfill can contradict it. If that window was due on arrival, the decision
   * waits for the producer timeout.
   */
  private boolean hasSingleRecordTimeoutElapsed(long clockMillis) {
    EventTimeTracker tracker = progress.getTracker();
    long arrivalMillis = tracker.getLeadingArrivalMillis();
    long waitMillis =
        isLeadingWindowDue(arrivalMillis)
            ? planSupplier.get().source().producerTimeoutMillis()
            : EventTimeProgress.CONFIRMATION_DELAY_MILLIS;
    return planSupplier.get().source().mode() == null
        && tracker.getReachedMillis() == 0
        && tracker.arrivedWithin(EventTimeSummary.CLOCK_TOLERANCE_MILLIS)
        && isLeadingWindowDue(clockMillis)
        && clockMillis - arrivalMillis >= waitMillis;
  }

  private boolean isLeadingWindowDue(long clockMillis) {
    return planSupplier.get().getLastWindowEnd(clockMillis - getDelayMillis())
        > progress.getTracker().getLeadingMillis();
  }

  private long getDelayMillis() {
    return planSupplier.get().source().watermarkDelayMillis();
  }
}
