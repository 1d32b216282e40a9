package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.AppliedEntry;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.AdvanceWatermark;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.FollowClock;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.source.SourceState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides when a job's windows close, from its HTTP producers, its Kafka source and the clock.
 *
 * <p>Every gateway runs a policy outside the ledger's state machine. It observes the applied
 * entries, and has an effect only through the commands that it proposes. So a changed heuristic
 * changes future proposals, and never the outcome of a stored entry.
 *
 * <p>A <em>decision</em> follows from a prefix of the ledger. Later entries cannot revoke it, so
 * {@link AdvanceWatermark} is unconditional, and concurrent writers cannot starve a close. A close
 * by the clock would need one entry to record the time, and a second for the decision. {@link
 * FollowClock} saves the second, on the condition that no unobserved entry added a hold.
 *
 * <p>A starting gateway restores the policy from a ledger snapshot and the entries after it. See
 * journal/ledger-logs-decisions.md.
 */
public final class WatermarkPolicy {
  /** After a longer interval without entries, producers need time to find a gateway again. */
  private static final long OUTAGE_MILLIS = 5_000;

  private final Supplier<JobPlan> planSupplier;
  private final LedgerTime time;
  private final LoggedWatermark logged;
  private final ProducerTable producers;
  private final JobWatermark watermark;

  /** The lowest watermark that has the effects of all decisions. At least the logged one. */
  private long decidedMillis;

  private long closingMillis;

  /** The arguments belong to the ledger's state, which the policy only reads. */
  public WatermarkPolicy(
      Supplier<JobPlan> planSupplier, LedgerTime time, LoggedWatermark logged, SourceState source) {
    this.planSupplier = planSupplier;
    this.time = time;
    this.logged = logged;
    producers = new ProducerTable(() -> planSupplier.get().source(), time);
    watermark = new JobWatermark(planSupplier, time, producers, source);
  }

  public void readFrom(ByteReader reader, int ledgerVersion) {
    decidedMillis = reader.readVarLong();
    closingMillis = reader.readVarLong();
    producers.readFrom(reader, ledgerVersion);
    watermark.readFrom(reader, ledgerVersion);
    producers.updateHolder(closingMillis);
  }

  public void writeTo(ByteWriter writer) {
    producers.writeTo(writer.writeVarLong(decidedMillis).writeVarLong(closingMillis));
    watermark.writeTo(writer);
  }

  public ProducerTable getProducers() {
    return producers;
  }

  public JobWatermark getWatermark() {
    return watermark;
  }

  /** Returns the ledger's closing time once it has every decision. */
  public long getClosingMillis() {
    return closingMillis;
  }

  public long getDecidedMillis() {
    return decidedMillis;
  }

  public boolean hasUnloggedDecision() {
    return decidedMillis > logged.getTimeMillis() || (watermark.isLive() && !logged.isLive());
  }

  /** Returns whether an empty entry at {@code clockMillis} would close or finalize a window. */
  public boolean isDecisionDue(long clockMillis) {
    return watermark.roundWatermark(watermark.computeWatermark(clockMillis)) > decidedMillis;
  }

  /** Returns the closing time that an entry at {@code clockMillis} would propose. */
  public long computeDueCloseMillis(long clockMillis) {
    long dueMillis = watermark.isLive() ? watermark.computeWatermark(clockMillis) : 0;
    return planSupplier.get().getLastCloseTime(Math.max(decidedMillis, dueMillis));
  }

  /** Returns whether a timeout is running, so that the active time must keep advancing. */
  public boolean hasRunningTimeout() {
    return producers.getActiveCount() > 0
        || watermark.isAwaitingCorroboration()
        || planSupplier.get().source().kafka() != null;
  }

  /** Returns whether a timeout of about a second is running, which needs more frequent entries. */
  public boolean hasShortTimeout() {
    return producers.hasUndecidedRunStart()
        || producers.hasPendingTime()
        || watermark.isAwaitingConfirmation();
  }

  /** Returns the commands for the end of an entry whose writer's clock is {@code clockMillis}. */
  public List<LedgerCommand> proposeCommands(long clockMillis) {
    List<LedgerCommand> commands = new ArrayList<>();
    if (hasUnloggedDecision()) {
      commands.add(new AdvanceWatermark(decidedMillis, watermark.isLive()));
    }
    long dueMillis = watermark.roundWatermark(watermark.computeWatermark(clockMillis));
    if (watermark.isLive() && dueMillis > decidedMillis) {
      commands.add(new FollowClock(dueMillis, logged.getEntryCount()));
    }
    return commands;
  }

  /** Must directly follow the application of {@code entry} to the ledger's state. */
  public void observeEntry(AppliedEntry entry) {
    if (entry.intervalMillis() > OUTAGE_MILLIS) {
      producers.restartTimeouts();
    }
    for (AppliedEntry.AppliedCommand applied : entry.commands()) {
      if (applied.outcome() != CommandOutcome.IGNORED) {
        observeCommand(applied.command(), applied.outcome(), entry.clockMillis());
      }
    }
    watermark.confirmJumps();
    producers.checkTimeouts(watermark.precedesFirstResult(entry.populatedTimes()));
    // The ledger is ahead if the policy of another release wrote the entry.
    decideWatermark(logged.getTimeMillis());
    producers.updateHolder(closingMillis);
    watermark.updateMode(entry.clockMillis(), logged.isLive());
    endHoldOfRealTimeJob(entry.populatedTimes());
    decideWatermark(watermark.roundWatermark(watermark.computeWatermark(entry.clockMillis())));
    if (entry.hasNewSilentWriter()) {
      producers.restartTimeouts();
    }
  }

  /** A job that turns live without any history was no backfill, so its refusals need no hold. */
  private void endHoldOfRealTimeJob(TimeRanges panes) {
    if (watermark.isLive()
        && (producers.findRefusedRequests() != null
            || producers.findOldestOvertakenRequest() != null)
        && !(panes.hasAny() && watermark.hasOverduePane(panes))) {
      producers.deleteProducer(ProducerKey.REFUSED_REQUESTS);
      producers.deleteProducer(ProducerKey.OVERTAKEN_REQUESTS);
      producers.updateHolder(closingMillis);
    }
  }

  private void observeCommand(LedgerCommand command, CommandOutcome outcome, long clockMillis) {
    switch (command) {
      case Commit commit -> observeCommit(commit, outcome, clockMillis);
      case LedgerCommand.CommitSource source ->
          observeCommit(source.commit(), outcome, clockMillis);
      case LedgerCommand.RenewProducer(ProducerKey key) -> {
        if (producers.registerProducer(key, closingMillis) instanceof ProducerState producer) {
          producer.renewHold(closingMillis);
        }
      }
      case LedgerCommand.AnnounceSequence(ProducerKey key, long sequence) -> {
        if (producers.registerProducer(key, closingMillis) instanceof ProducerState producer) {
          producer.announceSequence(sequence, closingMillis);
        }
      }
      case LedgerCommand.HoldWindows hold -> holdWindows(hold, clockMillis);
      // The producers of a removed gateway need time to find another.
      case LedgerCommand.RenewAllProducers _, LedgerCommand.RemoveWriter _ ->
          producers.restartTimeouts();
      case LedgerCommand.ExpireProducers(long activeMillis) -> producers.allowExpiry(activeMillis);
      case LedgerCommand.DeleteProducer(ProducerKey key) -> producers.deleteProducer(key);
      case LedgerCommand.ForceClose close -> {
        watermark.forceWatermark(close.clampTime(clockMillis));
        decideWatermark(close.clampTime(clockMillis));
      }
      default -> {}
    }
  }

  private void holdWindows(LedgerCommand.HoldWindows hold, long clockMillis) {
    // The preceding commands of the entry may have added or ended holds.
    producers.updateHolder(closingMillis);
    long minMillis =
        Math.max(closingMillis, watermark.computeMinHold(hold.producer(), clockMillis));
    if (producers.registerProducer(hold.producer(), Math.max(minMillis, hold.timeMillis()))
        instanceof ProducerState producer) {
      producer.renewHold(closingMillis);
    }
  }

  private void observeCommit(Commit commit, CommandOutcome outcome, long clockMillis) {
    ProducerHeaders headers = commit.producer();
    if (commit.summary() != null && outcome != CommandOutcome.SUPERSEDED) {
      TimeRanges newPanes =
          outcome == CommandOutcome.REPEATED ? TimeRanges.EMPTY : commit.storedPanes();
      watermark.addBatch(commit.summary(), newPanes, headers);
    }
    if (headers != null
        && producers.registerProducer(
                headers.getKey(), findInitialHold(commit, headers, clockMillis))
            instanceof ProducerState producer) {
      producer.applyCommit(headers, commit, watermark, closingMillis);
      producers.addDeclaredWatermark(producer.getDeclaredWatermarkMillis());
    }
  }

  /**
   * A bare registration precedes its producer's records. If it held the windows that only other
   * producers keep open, overlapping short-lived producers would pass one hold on for ever.
   */
  private long findInitialHold(Commit commit, ProducerHeaders headers, long clockMillis) {
    return headers.sequence() == null && commit.summary() == null
        ? Math.max(closingMillis, watermark.computeUnheldWatermark(clockMillis))
        : closingMillis;
  }

  private void decideWatermark(long timeMillis) {
    decidedMillis = Math.max(decidedMillis, timeMillis);
    closingMillis = Math.max(closingMillis, planSupplier.get().getLastWindowEnd(decidedMillis));
  }
}
