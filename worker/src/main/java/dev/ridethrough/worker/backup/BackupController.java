package dev.ridethrough.worker.backup;

import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when and how completely one operator instance backs up: as late and as coarsely as still
 * gives a usable result within the delay target if its rack fails at the worst moment.
 *
 * <p>Its cost model is that a standby restores the keys and reads the unbacked rows, with its spare
 * time until the window closes and with all of its time afterwards. The time after the close adds
 * to the usual delay. A <em>risk</em> is the unbacked rows over those that the target allows, and a
 * backup is due from 1 on. Estimates decide cost and availability only, never a bound.
 */
final class BackupController {
  /** From a silent failure until the standby reads the log. */
  private static final long DETECTION_MILLIS = 200;

  /** The same, for a failure before the standby starts to probe at the fast rate. */
  private static final long SLOW_DETECTION_MILLIS = 500;

  /** How long before a window's end that rate starts. */
  private static final long FAST_PROBE_LEAD_MILLIS = 500;

  /** The least time that is assumed for each merger, and for publication. */
  private static final long MERGE_LEVEL_MILLIS = 50;

  /** Multiplies the unbacked rows, for the CPU that fetching and compiling take during recovery. */
  private static final double SAFETY_FACTOR = 1.25;

  /** No backup is sent to save less time than this, even if the target is out of reach. */
  private static final long MIN_SAVED_MILLIS = 50;

  /** An open-pane backup this shortly before the close is planned as the last one. */
  private static final long LAST_OPEN_PANE_BACKUP_LEAD_MILLIS = 600;

  /**
   * The time before a window's end in which a long catch-up is shortened by one backup. It precedes
   * the close, which needs the same thread, and leaves the standby about a second of input.
   */
  private static final long MAX_PRE_CLOSE_LEAD_MILLIS = 1_100;

  private static final long MIN_PRE_CLOSE_LEAD_MILLIS = 500;

  /** That backup must save this multiple of the rows that are still to come. */
  private static final double MIN_PRE_CLOSE_GAIN = 3;

  /** An exact backup of this many keys takes about 100 KB. */
  private static final long MAX_EXACT_PRE_CLOSE_KEY_COUNT = 32_768;

  /** Decoding a key and closing a window over it costs as much as aggregating this many rows. */
  private static final double RESTORE_ROWS_PER_KEY = 0.5;

  /**
   * The measured cost of a row includes its share of a close, which is half of it at this many rows
   * a key.
   */
  private static final double EVEN_COST_RATE_RATIO = 2;

  /** What a takeover adds beyond its rows and keys: a second merge, collections and cold code. */
  private static final long TAKEOVER_OVERHEAD_MILLIS = 100;

  /** Reading a longer open pane again is planned as replay, so that it respects the limit. */
  private static final long MAX_LIVE_PANE_MILLIS = 10_000;

  /** At this many rows for each key in a pane, a backup costs far less than a replay. */
  private static final double EVERY_PANE_RATE_RATIO = 32;

  /** At this ratio, rounding saves nothing that matters beside the input. */
  private static final double EXACT_RATE_RATIO = 256;

  /**
   * From this risk of a whole pane on, the key dictionary is due, and not only in the background.
   */
  private static final double NEEDED_KEYS_RISK = 2;

  /** The same for an operator with self-contained backups, outside a surge and in one. */
  private static final double OPTIONAL_KEYS_RISK = 5;

  private static final double SURGE_KEYS_RISK = 50;

  private static final double RATE_MARGIN = 1.25;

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
  private final RecoveryPlan recovery;
  private final long paneMillis;
  private final long watermarkDelayMillis;

  BackupController(
      OperatorPlan operator, RecoveryPlan recovery, long paneMillis, long watermarkDelayMillis) {
    this.operator = operator;
    this.recovery = recovery;
    this.paneMillis = paneMillis;
    this.watermarkDelayMillis = watermarkDelayMillis;
  }

  /**
   * Returns the risk of a failure just before the next pane is sealed.
   *
   * @param unbackedMillis the length of the sealed panes that the standby lacks
   * @param remainingMillis the event time from the last seal to the window's end
   */
  double computeWindowRisk(Load load, long unbackedMillis, long remainingMillis) {
    if (unbackedMillis == 0) {
      return 0;
    }
    return backsUpEveryPane(load)
        ? Double.POSITIVE_INFINITY
        : computeReplayRisk(load, unbackedMillis, remainingMillis);
  }

  /**
   * Returns whether replay could read the open pane again before the window ends, together with the
   * sealed panes that the standby lacks. The window then needs nothing from an open-pane backup.
   */
  boolean canReplayOpenPane(Load load, long unbackedMillis, long remainingMillis) {
    return remainingMillis > paneMillis
        && computeReplayRisk(load, unbackedMillis, remainingMillis) < 1;
  }

  /**
   * Returns the risk, for the open panes, of a failure just before the next planning.
   *
   * @param remainingMillis the event time from now to the end of the next window
   */
  double computeOpenPaneRisk(Load load, long unbackedRows, long remainingMillis) {
    long minLeadMillis =
        operator.window().isHopping() ? 0 : load.conditions().earlyCloseLeadMillis();
    // A backup during the watermark delay would only delay the early partials.
    boolean isClosingEarly =
        minLeadMillis > 0 && remainingMillis < 0 && remainingMillis > -watermarkDelayMillis;
    return isClosingEarly
        ? 0
        : Math.max(
            computeOpenPaneRisk(load, unbackedRows, remainingMillis, minLeadMillis),
            computePreCloseRisk(load, unbackedRows, remainingMillis));
  }

  private static double computePreCloseRisk(Load load, long unbackedRows, long remainingMillis) {
    double remainingRows = load.rowsPerMilli() * remainingMillis;
    return remainingMillis >= MIN_PRE_CLOSE_LEAD_MILLIS
            && remainingMillis <= MAX_PRE_CLOSE_LEAD_MILLIS
            && unbackedRows >= MIN_PRE_CLOSE_GAIN * remainingRows
        ? (unbackedRows + remainingRows) / load.conditions().maxCatchUpRows()
        : 0;
  }

  /** {@code minLeadMillis} is the least time from a failure that matters to the close. */
  private double computeOpenPaneRisk(
      Load load, long unbackedRows, long remainingMillis, long minLeadMillis) {
    double lookaheadMillis =
        BackupScheduler.PLANNING_INTERVAL_MILLIS * load.conditions().eventSpeed();
    double rowCount =
        unbackedRows
            + load.rowsPerMilli()
                * Math.clamp(Math.min(lookaheadMillis, remainingMillis), 0, paneMillis);
    double leadMillis = getLeadMillis(load, remainingMillis);
    return computeRisk(
        load,
        rowCount,
        leadMillis <= LAST_OPEN_PANE_BACKUP_LEAD_MILLIS
            ? minLeadMillis
            : Math.max(minLeadMillis, leadMillis - BackupScheduler.PLANNING_INTERVAL_MILLIS),
        paneMillis > MAX_LIVE_PANE_MILLIS
            ? load.conditions().replayLimitRowsPerSecond()
            : Double.POSITIVE_INFINITY);
  }

  /**
   * Returns a real time, up to {@code maxMillis}, before which no open-pane backup will be due,
   * even if the input rises by {@link #RATE_MARGIN}.
   */
  long findOpenPaneDelayMillis(Load load, long unbackedRows, long remainingMillis, long maxMillis) {
    for (long aheadMillis = BackupScheduler.PLANNING_INTERVAL_MILLIS;
        aheadMillis < maxMillis;
        aheadMillis += BackupScheduler.PLANNING_INTERVAL_MILLIS) {
      long rowCount = unbackedRows + (long) (RATE_MARGIN * load.rowsPerMilli() * aheadMillis);
      if (computeOpenPaneRisk(load, rowCount, remainingMillis - aheadMillis) >= 1) {
        return aheadMillis;
      }
    }
    return maxMillis;
  }

  /** Returns whether a backup would ever be due, also after a surge. */
  boolean expectsBackups(Load load) {
    return expectsSliceBackups(load) || expectsOpenPaneBackups(createSurgeLoad(load));
  }

  /** As {@link #expectsBackups}, for sealed panes only. */
  boolean expectsSliceBackups(Load load) {
    long sealedMillis = operator.window().sizeMillis() - paneMillis;
    return computeWindowRisk(createSurgeLoad(load), sealedMillis, paneMillis) >= 1;
  }

  private static Load createSurgeLoad(Load load) {
    return new Load(load.rowsPerMilli() * SURGE_FACTOR, 1, load.keyCount(), load.conditions());
  }

  boolean expectsOpenPaneBackups(Load load) {
    return computePaneRisk(load) >= 1
        || load.rowsPerMilli() * paneMillis >= load.conditions().maxCatchUpRows();
  }

  /** Returns whether a loss without any open-pane backup would miss the target widely. */
  boolean dependsOnOpenPaneBackups(Load load, boolean hasSelfContainedBackups, boolean isSurge) {
    double minRisk = isSurge ? SURGE_KEYS_RISK : OPTIONAL_KEYS_RISK;
    return computePaneRisk(load) >= (hasSelfContainedBackups ? minRisk : NEEDED_KEYS_RISK);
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

  /** Returns the expected time from the window's end to its result, if the rack failed now. */
  long estimateDelayMillis(
      Load load, long unbackedMillis, long unbackedRows, long remainingMillis) {
    double leadMillis = getLeadMillis(load, remainingMillis);
    double sealedRows = load.rowsPerMilli() * unbackedMillis;
    double rowCount = sealedRows + unbackedRows;
    double overrunMillis =
        Math.max(
            computeOverrunMillis(load, rowCount, leadMillis, Double.POSITIVE_INFINITY),
            computeOverrunMillis(
                load, sealedRows, leadMillis, load.conditions().replayLimitRowsPerSecond()));
    double restoreMillis =
        countRestoreRows(load) / getPeakRowsPerMilli(load, Double.POSITIVE_INFINITY);
    return getUsualDelayMillis(load)
        + TAKEOVER_OVERHEAD_MILLIS
        + (long) (overrunMillis + restoreMillis);
  }

  /** Returns the time from a window's end to its result without a failure. */
  long getUsualDelayMillis(Load load) {
    long downstreamMillis =
        Math.max(
            load.conditions().measuredDelayMillis() - watermarkDelayMillis,
            MERGE_LEVEL_MILLIS * (1L + load.conditions().mergeLevels()));
    return watermarkDelayMillis + downstreamMillis;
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
      @Nullable OmittedKeyStatistics gains,
      @Nullable ScaleHints hints) {
    if (!allowsError(load)) {
      return Completeness.EXACT;
    }
    double share = Math.scalb(1.0, -1 - lossCount);
    return new Completeness(
        operator.reductions(),
        share * operator.errorBudget().relative().doubleValue(),
        share * operator.errorBudget().absolute().doubleValue(),
        load.conditions().fanIn(),
        coveredMillis,
        operator.window().sizeMillis(),
        load.conditions().isLimitedBackfill() ? null : gains,
        hints);
  }

  /**
   * Returns whether an exact backup of the open pane is small beside the catch-up that it saves.
   * The takeover then needs no replay, and the mergers no second merge, for a window of one pane.
   */
  boolean prefersExactOpenPane(Load load) {
    return Double.isFinite(load.conditions().maxCatchUpRows())
        && load.keyCount() <= MAX_EXACT_PRE_CLOSE_KEY_COUNT;
  }

  boolean allowsError(Load load) {
    return operator.errorBudget().allowsError() && getRateRatio(load) < EXACT_RATE_RATIO;
  }

  double getRateRatio(Load load) {
    return load.rowsPerMilli() * paneMillis / Math.max(1, load.keyCount());
  }

  private double computePaneRisk(Load load) {
    long paneRowCount = (long) (load.rowsPerMilli() * paneMillis);
    return computeOpenPaneRisk(load, paneRowCount, -watermarkDelayMillis, 0);
  }

  private double computeReplayRisk(Load load, long unbackedMillis, long remainingMillis) {
    return computeRisk(
        load,
        load.rowsPerMilli() * (unbackedMillis + load.trend() * paneMillis),
        getLeadMillis(load, remainingMillis - paneMillis - watermarkDelayMillis),
        load.conditions().replayLimitRowsPerSecond());
  }

  /** {@code leadMillis} is the real time from the failure to the window's close. */
  private double computeRisk(
      Load load, double rowCount, double leadMillis, double maxRowsPerSecond) {
    double slackMillis =
        recovery.computeDelayTargetMillis(watermarkDelayMillis)
            - getUsualDelayMillis(load)
            - Math.max(0, DETECTION_MILLIS - leadMillis)
            - countRestoreRows(load) / getPeakRowsPerMilli(load, Double.POSITIVE_INFINITY);
    double allowedRows =
        countRowsBeforeClose(load, leadMillis, maxRowsPerSecond)
            + getPeakRowsPerMilli(load, maxRowsPerSecond) * Math.max(MIN_SAVED_MILLIS, slackMillis);
    return SAFETY_FACTOR * rowCount / allowedRows;
  }

  /** Returns for how long after the close a standby is still reading {@code rowCount} rows. */
  private double computeOverrunMillis(
      Load load, double rowCount, double leadMillis, double maxRowsPerSecond) {
    double lateRows = rowCount - countRowsBeforeClose(load, leadMillis, maxRowsPerSecond);
    return Math.max(0, DETECTION_MILLIS - leadMillis)
        + Math.max(0, lateRows) / getPeakRowsPerMilli(load, maxRowsPerSecond);
  }

  private double countRowsBeforeClose(Load load, double leadMillis, double maxRowsPerSecond) {
    double detectionMillis =
        Math.clamp(
            leadMillis - watermarkDelayMillis - FAST_PROBE_LEAD_MILLIS + DETECTION_MILLIS,
            DETECTION_MILLIS,
            SLOW_DETECTION_MILLIS);
    return Math.min(load.conditions().spareRowsPerSecond(), maxRowsPerSecond)
        * Math.max(0, leadMillis - detectionMillis)
        / 1e3;
  }

  private static double getPeakRowsPerMilli(Load load, double maxRowsPerSecond) {
    return Math.min(load.conditions().peakRowsPerSecond(), maxRowsPerSecond) / 1e3;
  }

  /** A window of several panes restores its sealed panes besides the open one. */
  private double countRestoreRows(Load load) {
    double rateRatio = getRateRatio(load);
    return RESTORE_ROWS_PER_KEY
        * rateRatio
        / (rateRatio + EVEN_COST_RATE_RATIO)
        * load.keyCount()
        * (operator.window().sizeMillis() > paneMillis ? 2 : 1);
  }

  /** Returns the real time until the close of a window that ends in {@code remainingMillis}. */
  private double getLeadMillis(Load load, long remainingMillis) {
    return load.conditions().isLimitedBackfill()
        ? 0
        : Math.max(0, remainingMillis + watermarkDelayMillis) / load.conditions().eventSpeed();
  }
}
