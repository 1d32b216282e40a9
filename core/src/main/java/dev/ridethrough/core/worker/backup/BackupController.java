package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.plan.RecoveryPlan.ControllerInput;
import dev.ridethrough.core.state.operator.Completeness;
import dev.ridethrough.core.state.operator.GainHistory;
import dev.ridethrough.core.state.operator.ScaleHints;
import dev.ridethrough.core.worker.merge.OperatorPlan;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when and how completely one operator instance backs up: as late and as coarsely as still
 * gives a usable result within the delay target if its rack fails at the worst moment. Its
 * estimates decide cost and availability only; bounds come from the backup's certificate.
 */
final class BackupController {
  /** From a window's close to its result: the 2 s target, less the usual watermark delay. */
  private static final long DELAY_TARGET_MILLIS = 1_500;

  private static final long DETECTION_MILLIS = 600;
  private static final long PUBLICATION_MILLIS = 150;
  private static final long MERGE_LEVEL_MILLIS = 100;
  private static final long CHECKPOINT_LOOKAHEAD_MILLIS = 300;

  /** Reading a longer open pane again is planned as replay, so that it respects the limit. */
  private static final long MAX_LIVE_PANE_MILLIS = 10_000;

  /** At this many rows for each key in a pane, a backup costs far less than a replay. */
  private static final double EVERY_PANE_RATE_RATIO = 32;

  /** At this ratio, rounding saves nothing that matters beside the input. */
  private static final double EXACT_RATE_RATIO = 256;

  /**
   * Scales the safety factor for catching up, which has priority and so varies less than replay.
   */
  private static final double CATCH_UP_SAFETY_SHARE = 0.7;

  /** Restoring a key and closing its windows costs as much as folding this many rows. */
  private static final double RESTORE_ROWS_PER_KEY = 3;

  /** The rise in input for which the standby gets the key dictionary in advance. */
  private static final double SURGE_FACTOR = 4;

  /**
   * One operator instance at one moment.
   *
   * @param rowsPerMilli input rows in a millisecond of event time
   * @param trend the factor by which that rate rose in the last pane
   */
  record Load(double rowsPerMilli, double trend, long keyCount, RecoveryConditions conditions) {}

  private final OperatorPlan operator;
  private final long paneMillis;
  private final List<ControllerInput> ignoredInputs;
  private final double safetyFactor;

  /** {@code safetyFactor} multiplies each estimated recovery time, and differs by partition. */
  BackupController(
      OperatorPlan operator,
      long paneMillis,
      List<ControllerInput> ignoredInputs,
      double safetyFactor) {
    this.operator = operator;
    this.paneMillis = paneMillis;
    this.ignoredInputs = ignoredInputs;
    this.safetyFactor = safetyFactor;
  }

  /**
   * Returns the time that recovery would need over the time that it would have, if the rack failed
   * just before the next pane is sealed. A backup of the window is due from 1 on.
   *
   * @param unbackedMillis the length of the sealed panes that the standby lacks
   * @param remainingMillis the event time from the last seal to the window's end
   */
  double computeWindowRisk(Load load, long unbackedMillis, long remainingMillis) {
    if (unbackedMillis == 0) {
      return 0;
    }
    if (backsUpEveryPane(load)) {
      return Double.POSITIVE_INFINITY;
    }
    return computeRecoveryRisk(load, unbackedMillis, remainingMillis);
  }

  /**
   * Returns whether replay could read the open pane again before the window ends, together with the
   * sealed panes that the standby lacks. The window then needs nothing from a checkpoint.
   */
  boolean canReplayOpenPane(Load load, long unbackedMillis, long remainingMillis) {
    return remainingMillis > paneMillis
        && computeRecoveryRisk(load, unbackedMillis + paneMillis, remainingMillis) < 1;
  }

  /**
   * Returns the same ratio for the open panes, which a standby reads again as live work.
   *
   * @param remainingMillis the event time from now to the end of the next window
   */
  double computeCheckpointRisk(Load load, long unbackedRows, long remainingMillis) {
    double lookaheadMillis = CHECKPOINT_LOOKAHEAD_MILLIS * load.conditions().eventSpeed();
    double rowCount = unbackedRows + load.rowsPerMilli() * Math.min(lookaheadMillis, paneMillis);
    double spareMillis = uses(ControllerInput.WINDOW_PHASE) ? remainingMillis - lookaheadMillis : 0;
    double rereadMillis =
        paneMillis > MAX_LIVE_PANE_MILLIS
            ? 1e3 * rowCount / load.conditions().replayRowsPerSecond()
            : CATCH_UP_SAFETY_SHARE * estimateCatchUpMillis(load, rowCount);
    return safetyFactor * rereadMillis / getAvailableMillis(load, spareMillis);
  }

  /** Returns whether a backup would ever be due, also after a surge. */
  boolean expectsBackups(Load load) {
    Load surge =
        new Load(load.rowsPerMilli() * SURGE_FACTOR, 1, load.keyCount(), load.conditions());
    long sealedMillis = operator.window().sizeMillis() - paneMillis;
    return computeWindowRisk(surge, sealedMillis, paneMillis) >= 1 || expectsCheckpoints(surge);
  }

  boolean expectsCheckpoints(Load load) {
    return computeCheckpointRisk(load, (long) (load.rowsPerMilli() * paneMillis), 0) >= 1;
  }

  boolean backsUpEveryPane(Load load) {
    return operator.window().sizeMillis() > paneMillis
        && getRateRatio(load) >= EVERY_PANE_RATE_RATIO;
  }

  /** Returns the event time from the last backup of a window to the next, if one will be due. */
  OptionalLong planIntervalMillis(Load load, long unbackedMillis, long remainingMillis) {
    long stepMillis = Math.max(1, remainingMillis / paneMillis / 64) * paneMillis;
    for (long aheadMillis = 0; aheadMillis < remainingMillis; aheadMillis += stepMillis) {
      if (computeWindowRisk(load, unbackedMillis + aheadMillis, remainingMillis - aheadMillis)
          >= 1) {
        return OptionalLong.of(unbackedMillis + aheadMillis);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the expected time from the window's close to its result, if the rack failed now. */
  long estimateDelayMillis(
      Load load, long unbackedMillis, long unbackedRows, long remainingMillis) {
    double recoveryMillis =
        DETECTION_MILLIS
            + estimateReplayMillis(load, unbackedMillis)
            + estimateCatchUpMillis(load, unbackedRows + RESTORE_ROWS_PER_KEY * load.keyCount());
    double spareMillis = getSpareMillis(load, remainingMillis);
    return (long) (Math.max(0, recoveryMillis - spareMillis) + getDownstreamMillis(load));
  }

  /**
   * Returns how much of {@code coveredMillis} of input a backup keeps. Each lossy backup in a chain
   * of failures gets half of the budget that the ones before it left.
   *
   * @param gains the evidence for omitting values, or null to keep all
   */
  Completeness chooseCompleteness(
      Load load,
      long coveredMillis,
      int lossCount,
      @Nullable GainHistory gains,
      @Nullable ScaleHints hints) {
    if (!uses(ControllerInput.ERROR_BUDGET)
        || !operator.errorBudget().allowsError()
        || getRateRatio(load) >= EXACT_RATE_RATIO) {
      return Completeness.EXACT;
    }
    double share = Math.scalb(1.0, -1 - lossCount);
    boolean knowsPhase =
        uses(ControllerInput.WINDOW_PHASE) && !load.conditions().isLimitedBackfill();
    return new Completeness(
        operator.reductions(),
        share * operator.errorBudget().relative().doubleValue(),
        share * operator.errorBudget().absolute().doubleValue(),
        uses(ControllerInput.FAN_IN) ? load.conditions().fanIn() : 1,
        coveredMillis,
        operator.window().sizeMillis(),
        knowsPhase ? gains : null,
        hints);
  }

  double getRateRatio(Load load) {
    return uses(ControllerInput.RATE_RATIO)
        ? load.rowsPerMilli() * paneMillis / Math.max(1, load.keyCount())
        : 1;
  }

  private double computeRecoveryRisk(Load load, long unbackedMillis, long remainingMillis) {
    long spareMillis = uses(ControllerInput.WINDOW_PHASE) ? remainingMillis - paneMillis : 0;
    return safetyFactor
        * estimateRecoveryMillis(load, unbackedMillis)
        / getAvailableMillis(load, spareMillis);
  }

  private double estimateRecoveryMillis(Load load, long unbackedMillis) {
    return estimateReplayMillis(load, unbackedMillis)
        + estimateCatchUpMillis(load, load.rowsPerMilli() * load.trend() * paneMillis);
  }

  private double estimateReplayMillis(Load load, long unbackedMillis) {
    double rowsPerSecond =
        uses(ControllerInput.REPLAY_SPEED) ? load.conditions().replayRowsPerSecond() : 1;
    return 1e3 * load.rowsPerMilli() * unbackedMillis / rowsPerSecond;
  }

  private static double estimateCatchUpMillis(Load load, double rowCount) {
    return 1e3 * rowCount / load.conditions().catchUpRowsPerSecond();
  }

  private double getAvailableMillis(Load load, double spareEventMillis) {
    double slackMillis =
        Math.max(
            MERGE_LEVEL_MILLIS, DELAY_TARGET_MILLIS - DETECTION_MILLIS - getDownstreamMillis(load));
    return slackMillis + getSpareMillis(load, spareEventMillis);
  }

  private static double getSpareMillis(Load load, double spareEventMillis) {
    return load.conditions().isLimitedBackfill()
        ? 0
        : Math.max(0, spareEventMillis) / load.conditions().eventSpeed();
  }

  private long getDownstreamMillis(Load load) {
    return uses(ControllerInput.POSITION)
        ? PUBLICATION_MILLIS + MERGE_LEVEL_MILLIS * load.conditions().mergeLevels()
        : 0;
  }

  private boolean uses(ControllerInput input) {
    return !ignoredInputs.contains(input);
  }
}
