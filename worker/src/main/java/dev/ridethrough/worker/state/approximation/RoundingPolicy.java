package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.partial.PartialBuilder;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the step to which a backup rounds each measure of each group. A step is a power of two,
 * given by its shift; a rounded value's interval is {@code step - 1} wide. A served interval may be
 * twice as wide as the budget.
 */
final class RoundingPolicy {
  /** The share of the permitted width that is spent; the rest absorbs errors of the forecast. */
  private static final double RANKING_SHARE = 0.8;

  /** As {@link #RANKING_SHARE}; lower, because a quotient of two sums has the error of both. */
  private static final double SUM_SHARE = 0.5;

  /** Scales the step for input that is already approximate, which is widened on both sides. */
  private static final double SECOND_BACKUP_SHARE = 0.5;

  /** The approximate cost of storing a group's shift. */
  private static final int SHIFT_BITS = 3;

  static final int MAX_SHIFT = 62;

  private final Snapshot snapshot;
  private final Completeness completeness;
  private final List<RankingForecast> forecasts;

  RoundingPolicy(Snapshot snapshot, Completeness completeness, List<RankingForecast> forecasts) {
    this.snapshot = snapshot;
    this.completeness = completeness;
    this.forecasts = forecasts;
  }

  /**
   * Returns the shift of each group; none if rounding would not shorten {@code valueCount} values.
   */
  int[] chooseShifts(int measureIndex, int valueCount) {
    MeasureColumn measure = snapshot.table().measures()[measureIndex];

    if (!completeness.allowsError()
        || measure.hasCarries()
        || !snapshot.schema().allowsRounding(measureIndex)
        || hasSmallSums(measureIndex)) {
      return new int[0];
    }
    double[] budgets =
        snapshot.schema().hasMembers()
            ? computeRankingBudgets(measureIndex)
            : computeSumBudgets(measureIndex);
    double widthFactor = measure.isExact() ? 2 : 2 * SECOND_BACKUP_SHARE;
    int[] shifts = new int[budgets.length];
    long shiftSum = 0;
    for (int group = 0; group < shifts.length; group++) {
      long step = (long) (widthFactor * budgets[group]);
      shifts[group] = Math.min(MAX_SHIFT, 63 - Long.numberOfLeadingZeros(Math.max(1, step)));
      shiftSum += shifts[group];
    }
    double savedBits = (double) shiftSum * valueCount / Math.max(1, shifts.length);
    return savedBits > (double) SHIFT_BITS * shifts.length ? shifts : new int[0];
  }

  /**
   * Returns whether even the mean budget of a grouped sum is too small for a useful step, which
   * spares the lookup of each group's hint.
   */
  private boolean hasSmallSums(int measureIndex) {
    if (snapshot.schema().hasMembers() || completeness.absoluteError() > 0) {
      return false;
    }
    double meanMagnitude =
        PartialBuilder.sumMagnitudes(snapshot.table(), measureIndex)
            / snapshot.table().groupCount();
    return 2 * SUM_SHARE * completeness.relativeError() * meanMagnitude < 2 << SHIFT_BITS;
  }

  /** A member lives in one partition, so the widths of a ranking do not add over partitions. */
  private double[] computeRankingBudgets(int measureIndex) {
    double[] budgets = new double[snapshot.table().groupCount()];
    // A measure that is served beside the ranked one may have any magnitude, so it stays exact.
    if (forecasts.isEmpty()
        || forecasts.stream()
            .anyMatch(forecast -> forecast.ranking().measureIndex() != measureIndex)) {
      return budgets;
    }
    double absoluteError = completeness.getUnscaledError(snapshot.schema(), measureIndex);
    for (int group = 0; group < budgets.length; group++) {
      double cutOff = Double.POSITIVE_INFINITY;
      for (RankingForecast forecast : forecasts) {
        cutOff = Math.min(cutOff, forecast.cutOffs()[group]);
      }
      budgets[group] =
          RANKING_SHARE * Math.max(absoluteError, completeness.relativeError() * cutOff);
    }
    return budgets;
  }

  /** The widths of {@code fanIn} partitions add, so each gets a share of the group's budget. */
  private double[] computeSumBudgets(int measureIndex) {
    double fanIn = Math.max(1, completeness.fanIn());
    double absoluteShare = completeness.getUnscaledError(snapshot.schema(), measureIndex) / fanIn;
    double[] budgets = estimateMagnitudeShares(measureIndex, fanIn);
    for (int group = 0; group < budgets.length; group++) {
      budgets[group] =
          SUM_SHARE * Math.max(absoluteShare, completeness.relativeError() * budgets[group]);
    }
    return budgets;
  }

  /** Returns, by group, this partition's share of the merged value's magnitude; 0 if unknown. */
  private double[] estimateMagnitudeShares(int measureIndex, double fanIn) {
    if (snapshot.schema().isAdditive(measureIndex)) {
      Reduction reduction = new Reduction.AllKeys(snapshot.schema().aggregationIndex());
      double localScale = PartialBuilder.sumMagnitudes(snapshot.table(), measureIndex);
      Optional<ScaleHints.Estimate> estimate =
          completeness.findEstimate(reduction, measureIndex, snapshot);
      if (estimate.isPresent()) {
        double[] shares = estimate.get().scaleMagnitudes(localScale);
        for (int group = 0; group < shares.length; group++) {
          shares[group] /= fanIn;
        }
        return shares;
      }
    }
    // Values of one sign cannot cancel, so each may be rounded relative to itself.
    Accumulator values = snapshot.table().measures()[measureIndex].getLower();
    double[] shares = new double[snapshot.table().groupCount()];
    Arrays.setAll(shares, values::estimateValue);
    boolean hasBothSigns =
        Arrays.stream(shares).anyMatch(value -> value < 0)
            && Arrays.stream(shares).anyMatch(value -> value > 0);
    Arrays.setAll(shares, group -> hasBothSigns ? 0 : Math.abs(shares[group]));
    return shares;
  }
}
