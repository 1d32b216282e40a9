package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One named producer in the {@link WatermarkPolicy}. It starts as {@code ACTIVE}.
 *
 * <ul>
 *   <li>Any state to {@code AWAITING_SEQUENCE}: a commit skips a sequence, and none was missing.
 *   <li>{@code AWAITING_SEQUENCE} to {@code ACTIVE}: the watermark changes, the event time of a
 *       commit without one advances, or backfill rows are stored.
 *   <li>{@code ACTIVE} or {@code AWAITING_SEQUENCE} to {@code TIMED_OUT}: an {@code
 *       ExpireProducers} command follows the end of the timeout.
 *   <li>{@code TIMED_OUT} to {@code ACTIVE}: a renewal, a stored row, a new run, or a change of the
 *       watermark.
 * </ul>
 *
 * <p>Every transition but that to {@code TIMED_OUT} restarts the timeout.
 */
public final class ProducerState {
  /** Stored as its ordinal. */
  private enum State {
    ACTIVE,
    /** A missing sequence has restarted the timeout, and a further one does not restart it. */
    AWAITING_SEQUENCE,
    /** The producer holds no window, and its watermark may decrease. */
    TIMED_OUT
  }

  /** Where the watermark comes from. Stored as its ordinal. */
  private enum WatermarkOrigin {
    /** The closing time at the registration, or a single record. It may decrease. */
    PROVISIONAL,
    /** The event time that the run has reached. */
    DERIVED,
    /** The {@code Producer-Watermark} header. */
    DECLARED
  }

  /**
   * Exceeds the second of a {@code Retry-After}, and that in which a gateway notices a slow
   * request.
   */
  private static final long MIN_TIMEOUT_MILLIS = 2_000;

  /** How long a run that lacks sequence 0 waits for an earlier request to reach a gateway. */
  private static final long RUN_START_DELAY_MILLIS = 1_000;

  /** Replaces that delay for records far behind the clock, whose results have no deadline. */
  private static final long BACKFILL_RUN_START_DELAY_MILLIS = 10_000;

  /** Extends the start delay while the hold delays no result. */
  private static final long RUN_START_EXTENSION_MILLIS = 9_000;

  /** For this many timeouts, a backfill's rows renew its hold without a later event time. */
  private static final long MAX_EQUAL_TIME_TIMEOUT_COUNT = 60;

  private final Supplier<SourcePlan> source;
  private final LedgerTime time;
  private final ProducerKey key;
  private SequenceRun run = new SequenceRun();
  private State state = State.ACTIVE;
  private WatermarkOrigin origin = WatermarkOrigin.PROVISIONAL;
  private long watermarkMillis;
  private long renewalActiveMillis;
  private long commitActiveMillis;
  private long runStartActiveMillis;

  /** When the event time last advanced. Not stored, so a starting gateway only holds longer. */
  private long advanceActiveMillis;

  /** Whether the watermark omits the run's latest advance, which the job has not confirmed. */
  private boolean hasPendingJump;

  ProducerState(
      Supplier<SourcePlan> source, LedgerTime time, ProducerKey key, long watermarkMillis) {
    this.source = source;
    this.time = time;
    this.key = key;
    this.watermarkMillis = watermarkMillis;
    renewalActiveMillis = time.getActiveMillis();
    advanceActiveMillis = time.getActiveMillis();
  }

  static ProducerState readFrom(
      ByteReader reader, int ledgerVersion, Supplier<SourcePlan> source, LedgerTime time) {
    ProducerState producer =
        new ProducerState(source, time, ProducerKey.readFrom(reader, ledgerVersion), 0);
    producer.run = SequenceRun.readFrom(reader, ledgerVersion);
    producer.origin = WatermarkOrigin.values()[reader.readByte()];
    producer.watermarkMillis = reader.readVarLong();
    producer.renewalActiveMillis = reader.readVarLong();
    producer.commitActiveMillis = reader.readVarLong();
    producer.runStartActiveMillis = reader.readVarLong();
    producer.state = State.values()[reader.readByte()];
    producer.hasPendingJump = reader.readBoolean();
    return producer;
  }

  void writeTo(ByteWriter writer) {
    run.writeTo(key.writeTo(writer));
    writer.writeByte(origin.ordinal()).writeVarLong(watermarkMillis);
    writer.writeVarLong(renewalActiveMillis).writeVarLong(commitActiveMillis);
    writer.writeVarLong(runStartActiveMillis).writeByte(state.ordinal());
    writer.writeBoolean(hasPendingJump);
  }

  /** Returns the time for which a producer holds windows without progress. */
  public static long getTimeoutMillis(SourcePlan source) {
    return Math.max(MIN_TIMEOUT_MILLIS, source.producerTimeoutMillis());
  }

  public String getId() {
    return key.id();
  }

  public ProducerKey getKey() {
    return key;
  }

  public long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the watermark if the producer declared it, and otherwise 0. */
  public long getDeclaredWatermarkMillis() {
    return isDeclared() ? watermarkMillis : 0;
  }

  public SequenceRun getRun() {
    return run;
  }

  public long getRenewalActiveMillis() {
    return renewalActiveMillis;
  }

  public boolean isTimedOut() {
    return state == State.TIMED_OUT;
  }

  void restartTimeout(long activeMillis) {
    renewalActiveMillis = activeMillis;
    if (state == State.TIMED_OUT) {
      state = State.ACTIVE;
    }
  }

  /** Without an answered record, the delayed request may have records of any open window. */
  void renewHold(long closingMillis) {
    restartTimeout(time.getActiveMillis());
    if (origin == WatermarkOrigin.PROVISIONAL && run.getTracker().getLeadingMillis() == 0) {
      watermarkMillis = Math.max(watermarkMillis, closingMillis);
    }
  }

  /** After a failure, an earlier request may need until {@code activeMillis} to be sent again. */
  void postponeRunStart(long activeMillis) {
    if (run.isStartUndecided()) {
      runStartActiveMillis = activeMillis;
    }
  }

  /** Until its first batch is answered, that batch may have records of any open window. */
  void announceSequence(long sequence, long closingMillis) {
    if (origin == WatermarkOrigin.PROVISIONAL && run.getNextSequence() == 0) {
      watermarkMillis = Math.min(watermarkMillis, closingMillis);
    }
    run.announceSequence(sequence);
  }

  void applyCommit(
      ProducerHeaders headers, Commit commit, JobWatermark jobWatermark, long closingMillis) {
    EventTimeSummary summary = commit.summary();
    boolean hasRows = commit.storedPanes().hasAny();
    boolean hadGap = run.hasGap();
    long previousSequence = run.getNextSequence();
    boolean hadPendingTime = run.getTracker().hasPendingTime();
    boolean wasTimedOut = isTimedOut();
    long previousReachedMillis = run.getTracker().getReachedMillis();
    boolean isBackfill =
        !jobWatermark.isLive()
            && summary != null
            && summary.maxInlierTimeMillis() + source.get().watermarkDelayMillis()
                < time.getAppendTimeMillis() - EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    boolean ignoresEventTimes = jobWatermark.requiresDeclaredWatermark();
    boolean wasHolding = !wasTimedOut && watermarkMillis >= closingMillis;
    long previousWatermarkMillis = watermarkMillis;
    long previousCommitActiveMillis = commitActiveMillis;
    EventTimeTracker startedTracker =
        run.getTracker().getLeadingMillis() > 0 ? run.getTracker() : null;
    updateProgress(headers, commit, ignoresEventTimes ? null : summary, jobWatermark, isBackfill);
    if (wasHolding && jobWatermark.isLive() && previousCommitActiveMillis > 0) {
      limitProvisionalWatermark(
          previousWatermarkMillis,
          run.getTracker() == startedTracker ? 0 : previousCommitActiveMillis);
    }
    boolean hasPendingTime = run.getTracker().hasPendingTime();
    if (hasPendingTime && !wasHolding) {
      acceptPendingTime();
    }
    if (headers.watermarkMillis() == null
        && (hasAdvancedFrom(previousReachedMillis) || (hasPendingTime && !hadPendingTime))) {
      enterState(State.ACTIVE);
    }
    if (ignoresEventTimes && hasRows && !isDeclared()) {
      // Nothing shows its progress, so it holds every open window.
      watermarkMillis = closingMillis;
    }
    if (run.getTracker().getReachedMillis() != previousReachedMillis
        || commitActiveMillis - previousCommitActiveMillis >= getTimeoutMillis(source.get())) {
      advanceActiveMillis = time.getActiveMillis();
    }
    // Otherwise the producer's own records would close windows past its declared watermark.
    boolean extendsRun = headers.sequence() == null || run.getNextSequence() > previousSequence;
    boolean isLoading =
        hasRows
            && (isDeclared() || ignoresEventTimes || (extendsRun && mayShareOneTime(jobWatermark)))
            && (isBackfill || jobWatermark.hasBackfillPane(commit.storedPanes()));
    if (!hadGap && run.hasGap() && state != State.AWAITING_SEQUENCE) {
      // A missing sequence gets a whole timeout, however long the producer was idle before.
      enterState(State.AWAITING_SEQUENCE);
    } else if (isLoading || (wasTimedOut && hasRows)) {
      enterState(State.ACTIVE);
    }
  }

  /**
   * Returns whether batches without a later event time count as a backfill of many records with one
   * time. A stopped clock sends the same, and must keep no job from turning live, nor hold for
   * ever.
   */
  private boolean mayShareOneTime(JobWatermark jobWatermark) {
    return !jobWatermark.hasCurrentInput()
        && (time.getActiveMillis() - advanceActiveMillis) / MAX_EQUAL_TIME_TIMEOUT_COUNT
            < getTimeoutMillis(source.get());
  }

  /**
   * A run's first record may have a wrong time, so it raises a live hold at most to the clock at
   * the producer's previous request, such as its registration. A repeat of it raises nothing.
   *
   * @param requestActiveMillis the time of that request, or 0 if the run already had a record
   */
  private void limitProvisionalWatermark(long previousWatermarkMillis, long requestActiveMillis) {
    if (origin == WatermarkOrigin.PROVISIONAL) {
      long requestMillis =
          requestActiveMillis == 0
              ? 0
              : time.getAppendTimeMillis() - (time.getActiveMillis() - requestActiveMillis);
      long limitMillis = requestMillis - source.get().watermarkDelayMillis();
      watermarkMillis = Math.min(watermarkMillis, Math.max(previousWatermarkMillis, limitMillis));
    }
  }

  /** Moves the watermark to a jump that the job no longer waits for. That is no new activity. */
  void acceptConfirmedJump(JobWatermark jobWatermark) {
    if (hasPendingJump
        && !isTimedOut()
        && !isDeclared()
        && !jobWatermark.isUnconfirmed(run.getTracker().getReachedMillis())) {
      long activityMillis = renewalActiveMillis;
      deriveWatermark();
      renewalActiveMillis = activityMillis;
    }
  }

  /**
   * At the timeout, the sequences that never came are skipped as of the producer's last commit.
   *
   * @param expiryActiveMillis the time up to which the current entry ends timeouts, or 0
   * @param mayDeferRunStart whether no window with rows is due yet
   */
  void checkTimeout(long expiryActiveMillis, boolean mayDeferRunStart) {
    // A renewal since the record shows a further request, which has a whole timeout.
    if (!isTimedOut()
        && !run.hasGap()
        && renewalActiveMillis <= commitActiveMillis
        && run.getTracker()
            .isPendingTimeDue(time.getActiveMillis() - commitActiveMillis, source.get())) {
      acceptPendingTime();
    }
    long expiryMillis =
        (isTimedOut() ? time.getActiveMillis() : expiryActiveMillis)
            - getTimeoutMillis(source.get());
    long previousReachedMillis = run.getTracker().getReachedMillis();
    long startMillis =
        runStartActiveMillis + (mayDeferRunStart && !isDeclared() ? RUN_START_EXTENSION_MILLIS : 0);
    // The watermark cannot move before the run starts, so the run starts before the timeout.
    if (run.isStartUndecided()
        && (renewalActiveMillis <= expiryMillis || time.getActiveMillis() >= startMillis)) {
      long activityMillis = Math.max(renewalActiveMillis, commitActiveMillis);
      run.startAtFirstSequence(time.getAppendTimeMillis());
      if (!isDeclared()) {
        deriveWatermarkAfterWait(previousReachedMillis);
      }
      renewalActiveMillis = Math.min(renewalActiveMillis, activityMillis);
    }
    if (renewalActiveMillis <= expiryMillis
        && run.skipGaps(time.getAppendTimeMillis())
        && !isDeclared()) {
      deriveWatermarkAfterWait(previousReachedMillis);
      renewalActiveMillis = Math.min(renewalActiveMillis, commitActiveMillis);
    }
    if (renewalActiveMillis <= expiryMillis) {
      state = State.TIMED_OUT;
    }
  }

  /** The commit that brought the time was the activity, so the timeout does not restart. */
  private void acceptPendingTime() {
    run.getTracker().acceptPendingTime();
    if (!isDeclared()) {
      long activityMillis = Math.max(renewalActiveMillis, commitActiveMillis);
      deriveWatermark();
      renewalActiveMillis = Math.min(renewalActiveMillis, activityMillis);
    }
  }

  private void deriveWatermarkAfterWait(long previousReachedMillis) {
    deriveWatermark();
    if (hasAdvancedFrom(previousReachedMillis)) {
      enterState(State.ACTIVE);
    }
  }

  /**
   * An advance is progress also while the watermark does not change, because it was declared, or
   * derived with a shorter {@code watermark_delay}.
   */
  private boolean hasAdvancedFrom(long previousReachedMillis) {
    return !isTimedOut() && run.getTracker().getReachedMillis() > previousReachedMillis;
  }

  private boolean isDeclared() {
    return origin == WatermarkOrigin.DECLARED;
  }

  private void enterState(State holdingState) {
    state = holdingState;
    renewalActiveMillis = time.getActiveMillis();
  }

  /** Adds {@code commit} to the run, and updates the watermark. */
  private void updateProgress(
      ProducerHeaders headers,
      Commit commit,
      @Nullable EventTimeSummary summary,
      JobWatermark jobWatermark,
      boolean isBackfill) {
    EventTimeSummary jumpSummary = isDeclared() ? null : summary;
    boolean extendsRun = headers.sequence() == null || headers.sequence() == run.getNextSequence();
    if (jumpSummary != null && extendsRun && hasPendingJump) {
      resolveJump(jumpSummary);
    }
    addToRun(
        headers,
        commit,
        summary,
        isBackfill ? BACKFILL_RUN_START_DELAY_MILLIS : RUN_START_DELAY_MILLIS);
    if (headers.watermarkMillis() != null) {
      updateWatermark(headers.watermarkMillis(), WatermarkOrigin.DECLARED);
    } else if (jumpSummary != null
        && jobWatermark.isUnconfirmed(run.getTracker().getReachedMillis())) {
      long supportedMillis = jumpSummary.fourthLargestSampleMillis();
      if (extendsRun && supportedMillis > 0 && !jobWatermark.isUnconfirmed(supportedMillis)) {
        updateWatermark(
            supportedMillis - source.get().watermarkDelayMillis(), WatermarkOrigin.DERIVED);
      }
      if (!hasPendingJump) {
        restartTimeout(time.getActiveMillis());
      }
      hasPendingJump = true;
    } else if (summary != null || (headers.sequence() != null && !isDeclared())) {
      // A request without rows, such as a malformed one, does not withdraw a declared watermark.
      deriveWatermark();
    }
  }

  private void resolveJump(EventTimeSummary nextSummary) {
    if (nextSummary.contradictsTime(run.getTracker().getReachedMillis())) {
      run.getTracker().resetReachedTime(0);
    } else {
      deriveWatermark();
    }
  }

  private void addToRun(
      ProducerHeaders headers,
      Commit commit,
      @Nullable EventTimeSummary summary,
      long startDelayMillis) {
    commitActiveMillis = time.getActiveMillis();
    boolean isRecentRun =
        commitActiveMillis - runStartActiveMillis < getTimeoutMillis(source.get());
    if (run.getNextSequence() == 0 && !run.isStartUndecided()) {
      runStartActiveMillis = commitActiveMillis + startDelayMillis;
    } else if (headers.sequence() != null && run.precedesAllAnswers(headers.sequence())) {
      // The requests are being reordered, so a still earlier one may follow.
      runStartActiveMillis = Math.max(runStartActiveMillis, commitActiveMillis + startDelayMillis);
    }
    if (headers.sequence() == null) {
      run.getTracker().addSummary(summary, time.getAppendTimeMillis());
    } else if (run.addSequence(
        headers.sequence(), commit, summary, isRecentRun, time.getAppendTimeMillis())) {
      origin = WatermarkOrigin.PROVISIONAL;
      restartTimeout(time.getActiveMillis());
    }
  }

  private void deriveWatermark() {
    hasPendingJump = false;
    EventTimeTracker tracker = run.getTracker();
    long delayMillis = source.get().watermarkDelayMillis();
    if (tracker.getReachedMillis() > 0) {
      long derivedMillis = tracker.getReachedMillis() - delayMillis;
      if (origin == WatermarkOrigin.PROVISIONAL || derivedMillis > watermarkMillis) {
        updateWatermark(derivedMillis, WatermarkOrigin.DERIVED);
      }
    } else if (origin == WatermarkOrigin.PROVISIONAL && tracker.getLeadingMillis() > 0) {
      updateWatermark(tracker.getLeadingMillis() - delayMillis, WatermarkOrigin.PROVISIONAL);
    }
  }

  /** Requests in flight may be reordered, so an active producer's watermark only increases. */
  private void updateWatermark(long candidateMillis, WatermarkOrigin candidateOrigin) {
    long newMillis = Math.max(0, candidateMillis);
    boolean mayDecrease = origin == WatermarkOrigin.PROVISIONAL || isTimedOut();
    if (newMillis < watermarkMillis && !mayDecrease) {
      return;
    }
    if (newMillis != watermarkMillis) {
      enterState(State.ACTIVE);
    }
    watermarkMillis = newMillis;
    origin = candidateOrigin;
  }
}
