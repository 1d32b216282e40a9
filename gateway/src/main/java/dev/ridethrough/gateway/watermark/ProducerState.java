package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.Objects;

/** One named producer in the ledger's state. */
public final class ProducerState {
  /** Where the watermark comes from. A provisional watermark may be replaced by a lower one. */
  private enum Origin {
    PROVISIONAL,
    DERIVED,
    DECLARED
  }

  /** How long a run that lacks sequence 0 waits for an earlier request to reach a gateway. */
  private static final long RUN_START_DELAY_MILLIS = 1_000;

  /** Replaces that delay for records far behind the clock, whose results have no deadline. */
  private static final long BACKFILL_RUN_START_DELAY_MILLIS = 10_000;

  /** Extends the start delay while the hold delays no result. */
  private static final long RUN_START_EXTENSION_MILLIS = 9_000;

  private final String id;
  private final SequenceRun run;
  private Origin origin = Origin.PROVISIONAL;
  private long watermarkMillis;
  private long renewalActiveMillis;
  private long commitActiveMillis;
  private long runStartActiveMillis;
  private boolean isTimedOut;

  /**
   * Whether a gap has restarted the timeout since the watermark moved or the producer timed out.
   */
  private boolean isRenewedByGap;

  /** Whether the watermark omits the run's latest advance, which the job has not confirmed. */
  private boolean hasPendingJump;

  ProducerState(String id, long watermarkMillis, long activeMillis) {
    this(id, new SequenceRun());
    this.watermarkMillis = watermarkMillis;
    this.renewalActiveMillis = activeMillis;
  }

  private ProducerState(String id, SequenceRun run) {
    this.id = id;
    this.run = run;
  }

  static ProducerState readFrom(ByteReader reader, int formatVersion) {
    ProducerState producer = new ProducerState(reader.readString(), SequenceRun.readFrom(reader));
    producer.origin = Origin.values()[reader.readByte()];
    producer.watermarkMillis = reader.readVarLong();
    producer.renewalActiveMillis = reader.readVarLong();
    producer.commitActiveMillis = reader.readVarLong();
    producer.runStartActiveMillis = reader.readVarLong();
    producer.isTimedOut = reader.readBoolean();
    producer.isRenewedByGap = formatVersion >= 3 && reader.readBoolean();
    producer.hasPendingJump = formatVersion >= 3 && reader.readBoolean();
    return producer;
  }

  void writeTo(ByteWriter writer) {
    run.writeTo(writer.writeString(id));
    writer.writeByte(origin.ordinal()).writeVarLong(watermarkMillis);
    writer
        .writeVarLong(renewalActiveMillis)
        .writeVarLong(commitActiveMillis)
        .writeVarLong(runStartActiveMillis)
        .writeBoolean(isTimedOut)
        .writeBoolean(isRenewedByGap)
        .writeBoolean(hasPendingJump);
  }

  public String getId() {
    return id;
  }

  public long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the watermark if the producer declared it, and otherwise 0. */
  public long getDeclaredWatermarkMillis() {
    return origin == Origin.DECLARED ? watermarkMillis : 0;
  }

  public SequenceRun getRun() {
    return run;
  }

  public long getRenewalActiveMillis() {
    return renewalActiveMillis;
  }

  public boolean isTimedOut() {
    return isTimedOut;
  }

  public void restartTimeout(long activeMillis) {
    renewalActiveMillis = activeMillis;
    isTimedOut = false;
  }

  /** After a failure, an earlier request may need until {@code activeMillis} to be sent again. */
  void postponeRunStart(long activeMillis) {
    if (run.isStartUndecided()) {
      runStartActiveMillis = activeMillis;
    }
  }

  public void applyCommit(
      ProducerHeaders headers,
      LedgerCommand.Commit commit,
      SourcePlan source,
      LedgerTime time,
      JobWatermark jobWatermark,
      int formatVersion) {
    boolean hadGap = run.hasGap();
    boolean isResuming = isTimedOut && commit.storedPanes().hasAny();
    boolean isBackfill =
        formatVersion >= 3
            && !jobWatermark.isLive()
            && commit.summary() != null
            && commit.summary().maxInlierTimeMillis() + source.watermarkDelayMillis()
                < time.getAppendTimeMillis() - EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    boolean checksJumps =
        formatVersion >= 3 && origin != Origin.DECLARED && commit.summary() != null;
    boolean extendsRun = headers.sequence() == null || headers.sequence() == run.getNextSequence();
    if (checksJumps && extendsRun && hasPendingJump) {
      resolveJump(Objects.requireNonNull(commit.summary()), source, time);
    }
    addToRun(
        headers,
        commit,
        source,
        time,
        isBackfill ? BACKFILL_RUN_START_DELAY_MILLIS : RUN_START_DELAY_MILLIS);
    // A request without rows, such as a malformed one, does not withdraw a declared watermark.
    boolean keepsDeclared = formatVersion >= 3 && origin == Origin.DECLARED;
    if (headers.watermarkMillis() != null) {
      updateWatermark(headers.watermarkMillis(), Origin.DECLARED, time);
    } else if (checksJumps && jobWatermark.isUnconfirmed(run.getTracker().getReachedMillis())) {
      long fourthLargestSampleMillis =
          Objects.requireNonNull(commit.summary()).fourthLargestSampleMillis();
      if (extendsRun
          && fourthLargestSampleMillis > 0
          && !jobWatermark.isUnconfirmed(fourthLargestSampleMillis)) {
        updateWatermark(
            fourthLargestSampleMillis - source.watermarkDelayMillis(), Origin.DERIVED, time);
      }
      if (!hasPendingJump) {
        restartTimeout(time.getActiveMillis());
      }
      hasPendingJump = true;
    } else if (commit.summary() != null || (headers.sequence() != null && !keepsDeclared)) {
      deriveWatermark(source, time);
    }
    // A missing sequence gets a whole timeout, however long the producer was idle before.
    boolean opensGap = !hadGap && run.hasGap() && !isRenewedByGap;
    // Otherwise the producer's own records would close windows past its declared watermark.
    boolean isLoading =
        formatVersion >= 4
            && origin == Origin.DECLARED
            && commit.storedPanes().hasAny()
            && (isBackfill || jobWatermark.hasBackfillPane(commit.storedPanes()));
    if (formatVersion >= 3 && (isResuming || opensGap || isLoading)) {
      restartTimeout(time.getActiveMillis());
      isRenewedByGap = opensGap;
    }
  }

  /** Moves the watermark to a jump that the job no longer waits for. That is no new activity. */
  void acceptConfirmedJump(SourcePlan source, LedgerTime time, JobWatermark jobWatermark) {
    if (hasPendingJump
        && !isTimedOut
        && origin != Origin.DECLARED
        && !jobWatermark.isUnconfirmed(run.getTracker().getReachedMillis())) {
      long activityMillis = renewalActiveMillis;
      deriveWatermark(source, time);
      renewalActiveMillis = activityMillis;
    }
  }

  private void resolveJump(EventTimeSummary nextSummary, SourcePlan source, LedgerTime time) {
    if (nextSummary.contradictsTime(run.getTracker().getReachedMillis())) {
      run.getTracker().resetReachedTime(0);
    } else {
      deriveWatermark(source, time);
    }
  }

  private void addToRun(
      ProducerHeaders headers,
      LedgerCommand.Commit commit,
      SourcePlan source,
      LedgerTime time,
      long startDelayMillis) {
    commitActiveMillis = time.getActiveMillis();
    boolean isRecentRun =
        commitActiveMillis - runStartActiveMillis < source.producerTimeoutMillis();
    if (run.getNextSequence() == 0 && !run.isStartUndecided()) {
      runStartActiveMillis = commitActiveMillis + startDelayMillis;
    } else if (headers.sequence() != null && run.precedesAllAnswers(headers.sequence())) {
      // The requests are being reordered, so a still earlier one may follow.
      runStartActiveMillis = Math.max(runStartActiveMillis, commitActiveMillis + startDelayMillis);
    }
    if (headers.sequence() == null) {
      run.getTracker().addSummary(commit.summary(), time.getAppendTimeMillis());
    } else if (run.addSequence(
        headers.sequence(), commit, isRecentRun, time.getAppendTimeMillis())) {
      origin = Origin.PROVISIONAL;
      restartTimeout(time.getActiveMillis());
    }
  }

  /**
   * At the timeout, the sequences that never came are skipped as of the producer's last commit.
   *
   * @param mayDeferRunStart whether no window with rows is due yet
   */
  void checkTimeout(
      SourcePlan source,
      LedgerTime time,
      int formatVersion,
      long expiryActiveMillis,
      boolean mayDeferRunStart) {
    long expiryMillis =
        (formatVersion < 4 || isTimedOut ? time.getActiveMillis() : expiryActiveMillis)
            - source.producerTimeoutMillis();
    // The watermark cannot move before the run starts, so the run starts before the producer times
    // out.
    boolean isExpiring = formatVersion >= 3 && renewalActiveMillis <= expiryMillis;
    boolean isDeferred = mayDeferRunStart && origin != Origin.DECLARED;
    long startMillis = runStartActiveMillis + (isDeferred ? RUN_START_EXTENSION_MILLIS : 0);
    if (run.isStartUndecided() && (isExpiring || time.getActiveMillis() >= startMillis)) {
      long activityMillis = Math.max(renewalActiveMillis, commitActiveMillis);
      run.startAtFirstSequence(time.getAppendTimeMillis());
      if (origin != Origin.DECLARED) {
        deriveWatermark(source, time);
      }
      if (formatVersion >= 3) {
        renewalActiveMillis = Math.min(renewalActiveMillis, activityMillis);
      }
    }
    if (renewalActiveMillis <= expiryMillis
        && run.skipGaps(time.getAppendTimeMillis())
        && origin != Origin.DECLARED) {
      deriveWatermark(source, time);
      renewalActiveMillis = Math.min(renewalActiveMillis, commitActiveMillis);
    }
    isTimedOut = renewalActiveMillis <= expiryMillis;
    isRenewedByGap &= !isTimedOut;
  }

  private void deriveWatermark(SourcePlan source, LedgerTime time) {
    hasPendingJump = false;
    EventTimeTracker tracker = run.getTracker();
    long delayMillis = source.watermarkDelayMillis();
    if (tracker.getReachedMillis() > 0) {
      long derivedMillis = tracker.getReachedMillis() - delayMillis;
      if (origin == Origin.PROVISIONAL || derivedMillis > watermarkMillis) {
        updateWatermark(derivedMillis, Origin.DERIVED, time);
      }
    } else if (origin == Origin.PROVISIONAL && tracker.getLeadingMillis() > 0) {
      updateWatermark(tracker.getLeadingMillis() - delayMillis, Origin.PROVISIONAL, time);
    }
  }

  /** Requests in flight may be reordered, so an active producer's watermark only increases. */
  private void updateWatermark(long candidateMillis, Origin candidateOrigin, LedgerTime time) {
    long newMillis = Math.max(0, candidateMillis);
    boolean mayDecrease = origin == Origin.PROVISIONAL || isTimedOut;
    if (newMillis < watermarkMillis && !mayDecrease) {
      return;
    }
    if (newMillis != watermarkMillis) {
      isRenewedByGap = false;
      restartTimeout(time.getActiveMillis());
    }
    watermarkMillis = newMillis;
    origin = candidateOrigin;
  }
}
