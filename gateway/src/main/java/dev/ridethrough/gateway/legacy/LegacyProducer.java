package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.Objects;

/** One named producer, in ledger versions 1, 2 and 5. */
final class LegacyProducer {
  private enum Origin {
    PROVISIONAL,
    DERIVED,
    DECLARED
  }

  private static final long RUN_START_DELAY_MILLIS = 1_000;

  private static final long BACKFILL_RUN_START_DELAY_MILLIS = 10_000;

  private static final long RUN_START_EXTENSION_MILLIS = 9_000;

  // The producer states of version 6.
  private static final int AWAITING_SEQUENCE_ORDINAL = 1;
  private static final int TIMED_OUT_ORDINAL = 2;

  private final String id;
  private final LegacySequenceRun run;
  private Origin origin = Origin.PROVISIONAL;
  private long watermarkMillis;
  private long renewalActiveMillis;
  private long commitActiveMillis;
  private long runStartActiveMillis;
  private boolean isTimedOut;

  private boolean isRenewedByGap;

  private boolean hasPendingJump;

  LegacyProducer(String id, long watermarkMillis, long activeMillis) {
    this(id, new LegacySequenceRun());
    this.watermarkMillis = watermarkMillis;
    this.renewalActiveMillis = activeMillis;
  }

  private LegacyProducer(String id, LegacySequenceRun run) {
    this.id = id;
    this.run = run;
  }

  static LegacyProducer readFrom(ByteReader reader, int formatVersion) {
    LegacyProducer producer =
        new LegacyProducer(reader.readString(), LegacySequenceRun.readFrom(reader));
    producer.origin = Origin.values()[reader.readByte()];
    producer.watermarkMillis = reader.readVarLong();
    producer.renewalActiveMillis = reader.readVarLong();
    producer.commitActiveMillis = reader.readVarLong();
    producer.runStartActiveMillis = reader.readVarLong();
    producer.isTimedOut = reader.readBoolean();
    producer.isRenewedByGap = formatVersion == 5 && reader.readBoolean();
    producer.hasPendingJump = formatVersion == 5 && reader.readBoolean();
    return producer;
  }

  void writeTo(ByteWriter writer) {
    run.writeTo(writer.writeString(id));
    writer.writeByte(origin.ordinal()).writeVarLong(watermarkMillis);
    writer
        .writeVarLong(renewalActiveMillis)
        .writeVarLong(commitActiveMillis)
        .writeVarLong(runStartActiveMillis)
        .writeByte(isTimedOut ? TIMED_OUT_ORDINAL : isRenewedByGap ? AWAITING_SEQUENCE_ORDINAL : 0)
        .writeBoolean(hasPendingJump);
  }

  String getId() {
    return id;
  }

  long getWatermarkMillis() {
    return watermarkMillis;
  }

  long getDeclaredWatermarkMillis() {
    return origin == Origin.DECLARED ? watermarkMillis : 0;
  }

  LegacySequenceRun getRun() {
    return run;
  }

  long getRenewalActiveMillis() {
    return renewalActiveMillis;
  }

  boolean isTimedOut() {
    return isTimedOut;
  }

  void restartTimeout(long activeMillis) {
    renewalActiveMillis = activeMillis;
    isTimedOut = false;
  }

  void postponeRunStart(long activeMillis) {
    if (run.isStartUndecided()) {
      runStartActiveMillis = activeMillis;
    }
  }

  void applyCommit(
      ProducerHeaders headers,
      LedgerCommand.Commit commit,
      SourcePlan source,
      LedgerTime time,
      LegacyWatermark jobWatermark,
      int formatVersion) {
    boolean hadGap = run.hasGap();
    boolean isResuming = isTimedOut && commit.storedPanes().hasAny();
    boolean isBackfill =
        formatVersion == 5
            && !jobWatermark.isLive()
            && commit.summary() != null
            && commit.summary().maxInlierTimeMillis() + source.watermarkDelayMillis()
                < time.getAppendTimeMillis() - LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS;
    boolean checksJumps =
        formatVersion == 5 && origin != Origin.DECLARED && commit.summary() != null;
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
    boolean keepsDeclared = formatVersion == 5 && origin == Origin.DECLARED;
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
    boolean opensGap = !hadGap && run.hasGap() && !isRenewedByGap;
    boolean isLoading =
        formatVersion == 5
            && origin == Origin.DECLARED
            && commit.storedPanes().hasAny()
            && (isBackfill || jobWatermark.hasBackfillPane(commit.storedPanes()));
    if (formatVersion == 5 && (isResuming || opensGap || isLoading)) {
      restartTimeout(time.getActiveMillis());
      isRenewedByGap = opensGap;
    }
  }

  void acceptConfirmedJump(SourcePlan source, LedgerTime time, LegacyWatermark jobWatermark) {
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
    if (LegacyTimeTracker.contradictsTime(nextSummary, run.getTracker().getReachedMillis())) {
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

  void checkTimeout(
      SourcePlan source,
      LedgerTime time,
      int formatVersion,
      long expiryActiveMillis,
      boolean mayDeferRunStart) {
    long expiryMillis =
        (formatVersion < 5 || isTimedOut ? time.getActiveMillis() : expiryActiveMillis)
            - source.producerTimeoutMillis();
    boolean isExpiring = formatVersion == 5 && renewalActiveMillis <= expiryMillis;
    boolean isDeferred = mayDeferRunStart && origin != Origin.DECLARED;
    long startMillis = runStartActiveMillis + (isDeferred ? RUN_START_EXTENSION_MILLIS : 0);
    if (run.isStartUndecided() && (isExpiring || time.getActiveMillis() >= startMillis)) {
      long activityMillis = Math.max(renewalActiveMillis, commitActiveMillis);
      run.startAtFirstSequence(time.getAppendTimeMillis());
      if (origin != Origin.DECLARED) {
        deriveWatermark(source, time);
      }
      if (formatVersion == 5) {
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
    LegacyTimeTracker tracker = run.getTracker();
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
