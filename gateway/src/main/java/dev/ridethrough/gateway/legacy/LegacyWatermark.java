package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.entry.LegacyCommand;
import java.util.function.Supplier;

/** Computes the watermark of each entry of ledger versions 1, 2 and 5. */
public final class LegacyWatermark {
  private static final long OUTAGE_MILLIS = 5_000;
  private static final long LIVE_MARGIN_MILLIS = 30_000;

  private static final long DUE_MARGIN_MILLIS = 500;

  private final Supplier<JobPlan> planSupplier;
  private final LedgerTime time;
  private final LegacyProducerTable producers;
  private final long delayMillis;
  private final LegacyTimeProgress progress;
  private final LegacySource source;
  private long recordActiveMillis;
  private long forcedMillis;
  private boolean isLive;
  private int entryVersion;

  public LegacyWatermark(Supplier<JobPlan> planSupplier, LedgerTime time) {
    this.planSupplier = planSupplier;
    this.time = time;
    this.producers = new LegacyProducerTable(planSupplier.get().source(), time);
    this.progress = new LegacyTimeProgress(time);
    this.delayMillis = planSupplier.get().source().watermarkDelayMillis();
    this.source = new LegacySource(delayMillis);
  }

  public void readFrom(ByteReader reader, int formatVersion) {
    producers.readFrom(reader, formatVersion);
    progress.readFrom(reader, formatVersion);
    source.readFrom(reader, formatVersion);
    recordActiveMillis = reader.readVarLong();
    forcedMillis = reader.readVarLong();
    isLive = reader.readBoolean();
  }

  /** Returns the state of the watermark policy in the encoding of a version 6 snapshot. */
  public byte[] encodePolicyState(long closingMillis) {
    ByteWriter writer = new ByteWriter().writeVarLong(closingMillis).writeVarLong(closingMillis);
    producers.writeTo(writer);
    progress.writeTo(writer);
    writer.writeVarLong(recordActiveMillis).writeVarLong(forcedMillis).writeBoolean(isLive);
    return writer.toByteArray();
  }

  public boolean isLive() {
    return isLive;
  }

  public LegacySource getSource() {
    return source;
  }

  /** {@code intervalMillis} is the append time since the previous entry. */
  public void startEntry(int version, long intervalMillis) {
    entryVersion = version;
    if (intervalMillis > OUTAGE_MILLIS) {
      restartTimeouts();
    }
  }

  public void restartTimeouts() {
    producers.restartTimeouts();
  }

  /** Applies a command that the ledger did not ignore. {@code closingMillis} precedes it. */
  public void applyCommand(
      LedgerCommand command, CommandOutcome outcome, long clockMillis, long closingMillis) {
    if (command.findCommit() instanceof Commit commit) {
      applyCommit(commit, outcome, closingMillis);
    }
    switch (command) {
      case LedgerCommand.RenewProducer(ProducerKey(String id, _)) -> {
        if (producers.registerProducer(id, closingMillis) instanceof LegacyProducer producer) {
          producer.restartTimeout(time.getActiveMillis());
        }
      }
      case LedgerCommand.AnnounceSequence(ProducerKey(String id, _), long sequence) -> {
        if (producers.registerProducer(id, closingMillis) instanceof LegacyProducer producer) {
          producer.getRun().announceSequence(sequence);
        }
      }
      case LedgerCommand.RenewAllProducers _, LedgerCommand.RemoveWriter _ -> restartTimeouts();
      case LedgerCommand.ExpireProducers(long activeMillis) -> producers.allowExpiry(activeMillis);
      case LedgerCommand.DeleteProducer(ProducerKey(String id, _)) -> producers.deleteProducer(id);
      case LedgerCommand.ForceClose close ->
          forcedMillis = Math.max(forcedMillis, close.clampTime(clockMillis));
      case LegacyCommand.VerifyHistory history when history.closedMillis() > closingMillis ->
          forcedMillis = Math.max(forcedMillis, history.closedMillis());
      case LegacyCommand.UpdateSource update -> source.applyFormat1(update.position());
      case LegacyCommand.OpenTopic open ->
          source.openTopic(open.topicId(), open.startOffsets(), entryVersion == 5);
      case LegacyCommand.CommitOffsets commit -> source.applyAdvance(commit.advance());
      case LegacyCommand.ReportPartitions reports ->
          source.applyReports(reports, time.getActiveMillis());
      default -> {}
    }
  }

  /** Follows the commands of an entry, and returns its watermark. */
  public long finishEntry(long clockMillis, long closingMillis, TimeRanges populatedTimes) {
    if (entryVersion == 5) {
      confirmJumps();
    }
    producers.checkTimeouts(entryVersion, entryVersion == 5 && precedesFirstResult(populatedTimes));
    producers.updateHolder(closingMillis);
    updateMode(clockMillis);
    return computeWatermark(clockMillis);
  }

  private void applyCommit(Commit commit, CommandOutcome outcome, long closingMillis) {
    SourcePlan sourcePlan = planSupplier.get().source();
    ProducerHeaders headers = commit.producer();
    if (commit.summary() != null && outcome != CommandOutcome.SUPERSEDED) {
      if (entryVersion == 5 && sourcePlan.kafka() == null) {
        TimeRanges newPanes =
            outcome == CommandOutcome.REPEATED ? TimeRanges.EMPTY : commit.storedPanes();
        progress.addBatch(commit.summary(), newPanes, headers);
      } else {
        progress.addSummary(commit.summary(), headers);
      }
      recordActiveMillis = time.getActiveMillis();
    }
    if (headers != null
        && producers.registerProducer(headers.id(), closingMillis)
            instanceof LegacyProducer producer) {
      producer.applyCommit(headers, commit, sourcePlan, time, this, entryVersion);
    }
  }

  boolean isUnconfirmed(long timeMillis) {
    return isAwaitingConfirmation()
        && timeMillis - progress.getConfirmedMillis() > LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS;
  }

  boolean hasBackfillPane(TimeRanges panes) {
    long endMillis =
        planSupplier.get().createPaneLayout().getPaneEnd(panes.ranges().getFirst().startMillis());
    return !isLive
        && endMillis + delayMillis
            < time.getAppendTimeMillis() - LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS;
  }

  private void confirmJumps() {
    progress.updateConfirmedTime();
    for (LegacyProducer producer : producers.listProducers()) {
      producer.acceptConfirmedJump(planSupplier.get().source(), time, this);
    }
  }

  private void updateMode(long clockMillis) {
    if (isAwaitingCorroboration()
        && time.getActiveMillis() - recordActiveMillis
            >= planSupplier.get().source().producerTimeoutMillis()) {
      progress.getTracker().acceptLeadingTime();
    }
    progress.updateConfirmedTime();
    isLive |= isNearTime(time.getAppendTimeMillis(), clockMillis);
  }

  private boolean isNearTime(long timeMillis, long clockMillis) {
    long liveLagMillis =
        Math.max(LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS, delayMillis + LIVE_MARGIN_MILLIS);
    long unclampedMillis = Math.min(computeProgress(clockMillis), getHoldMillis());
    return Math.max(forcedMillis, unclampedMillis) >= timeMillis - liveLagMillis;
  }

  private boolean precedesFirstResult(TimeRanges populatedTimes) {
    long dueMillis = time.getAppendTimeMillis() + DUE_MARGIN_MILLIS - delayMillis;
    return populatedTimes.hasAny()
        && planSupplier.get().getLastWindowEnd(dueMillis)
            <= populatedTimes.ranges().getFirst().startMillis();
  }

  private boolean isAwaitingConfirmation() {
    return !isLive && progress.hasUnconfirmedJump();
  }

  private boolean isAwaitingCorroboration() {
    long reachedMillis = progress.getTracker().getReachedMillis();
    long maxInlierTimeMillis = progress.getTracker().getLeadingMillis();
    return !isLive
        && maxInlierTimeMillis - reachedMillis
            <= planSupplier.get().getLongestWindowMillis()
                + LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS
        && planSupplier.get().getLastWindowEnd(maxInlierTimeMillis - delayMillis)
            > planSupplier.get().getLastWindowEnd(reachedMillis - delayMillis);
  }

  private long computeWatermark(long clockMillis) {
    long unheldMillis = Math.min(computeProgress(clockMillis), clockMillis - delayMillis);
    return Math.max(forcedMillis, Math.min(unheldMillis, getHoldMillis()));
  }

  private long getHoldMillis() {
    long sourceMillis =
        planSupplier.get().source().kafka() == null ? Long.MAX_VALUE : source.computeWatermark();
    LegacyProducer holder = producers.getMinWatermarkProducer();
    return holder == null ? sourceMillis : Math.min(sourceMillis, holder.getWatermarkMillis());
  }

  private long computeProgress(long clockMillis) {
    if (isLive || hasSingleRecordTimeoutElapsed(clockMillis)) {
      return clockMillis - delayMillis;
    }
    return Math.max(
        Math.max(progress.getConfirmedMillis() - delayMillis, findIdleSourceEndMillis()),
        producers.getMaxDeclaredWatermarkMillis());
  }

  private long findIdleSourceEndMillis() {
    return hasExplicitIdleTimeout() ? findLastSourceWindowEnd() : 0;
  }

  private long findLastSourceWindowEnd() {
    long timeMillis = entryVersion == 5 ? source.computeFinalEventTime() : 0;
    JobPlan plan = planSupplier.get();
    return timeMillis == 0
        ? 0
        : plan.listCurrentQueryIndexes().stream()
            .mapToLong(index -> plan.queries().get(index).window().getLastEnd(timeMillis))
            .max()
            .orElse(0);
  }

  private boolean hasExplicitIdleTimeout() {
    KafkaEndpoint endpoint = planSupplier.get().source().kafka();
    return endpoint != null && endpoint.idleTimeoutMillis() != null;
  }

  private boolean hasSingleRecordTimeoutElapsed(long clockMillis) {
    LegacyTimeTracker tracker = progress.getTracker();
    long arrivalMillis = tracker.getLeadingArrivalMillis();
    long waitMillis =
        isLeadingWindowDue(arrivalMillis)
            ? planSupplier.get().source().producerTimeoutMillis()
            : LegacyTimeProgress.CONFIRMATION_DELAY_MILLIS;
    return tracker.getReachedMillis() == 0
        && tracker.arrivedWithin(LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS)
        && isLeadingWindowDue(clockMillis)
        && clockMillis - arrivalMillis >= waitMillis;
  }

  private boolean isLeadingWindowDue(long clockMillis) {
    return planSupplier.get().getLastWindowEnd(clockMillis - delayMillis)
        > progress.getTracker().getLeadingMillis();
  }
}
