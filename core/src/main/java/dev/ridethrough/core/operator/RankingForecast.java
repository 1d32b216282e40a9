package dev.ridethrough.core.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;

/**
 * A prediction of how a ranking will end, in scores (see {@link TopSelection}). It decides only
 * what a backup keeps; a wrong prediction makes a group unavailable, not wrong.
 *
 * @param selectedSlots the partition's first members of each group
 * @param cutOffs by group, a low estimate of the last served score; 0 if it may not be positive
 * @param maxGain a high estimate of what any member gains until the window's end
 */
record RankingForecast(
    Reduction.TopMembers ranking, int[] selectedSlots, double[] cutOffs, double maxGain) {
  /** The share of a hinted cut-off that the next window is assumed to reach. */
  private static final double HINT_SHARE = 0.8;

  static RankingForecast fromSnapshot(
      Snapshot snapshot, Reduction.TopMembers ranking, Completeness completeness) {
    TopSelection selection = new TopSelection(snapshot.table(), ranking);
    double[] cutOffs = new double[snapshot.table().groupCount()];
    double topScore = 0;
    for (int group = 0; group < cutOffs.length; group++) {
      topScore = Math.max(topScore, selection.estimateFirstScore(group));
      if (selection.getSize(group) == ranking.limit()) {
        cutOffs[group] = Math.max(0, selection.estimateLastScore(group));
      }
    }
    if (!snapshot.schema().isAdditive(ranking.measureIndex())) {
      return new RankingForecast(ranking, selection.getSlots(), cutOffs, Double.POSITIVE_INFINITY);
    }
    ScaleHints hints = completeness.hints();
    ScaleHints.Hint hint =
        hints == null ? null : hints.findHint(ranking, ranking.measureIndex()).orElse(null);
    if (hints != null && hint != null) {
      double localScale = selection.sumFirstScores();
      double[] hinted =
          hints.estimateMagnitudes(hint, snapshot, localScale, completeness.coveredMillis());
      Arrays.setAll(cutOffs, group -> Math.max(cutOffs[group], HINT_SHARE * hinted[group]));
      topScore = Math.max(topScore, hint.topScore() * localScale / hint.scale());
    }
    Arrays.setAll(cutOffs, group -> cutOffs[group] * completeness.getGrowthFactor());
    return new RankingForecast(
        ranking, selection.getSlots(), cutOffs, topScore * completeness.getRemainingRatio());
  }
}
