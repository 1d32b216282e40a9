package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;

/**
 * A prediction of how a ranking will end, in scores (see {@link TopSelection}). It decides only
 * what a backup keeps; a wrong prediction makes a group unavailable, not wrong.
 *
 * @param cutOffs by group, a low estimate of the last served score, which assumes no further input;
 *     0 if it may not be positive
 * @param omittableSlots members that are not expected to reach the ranking
 * @param limit both bounds of an omittable member are from {@code ~limit} to {@code limit}
 */
record RankingForecast(
    Reduction.TopMembers ranking, double[] cutOffs, BitVector omittableSlots, long limit) {
  /** The share of a hinted cut-off that the next window is assumed to reach. */
  static final double HINT_SHARE = 0.8;

  /** Returns a forecast that omits nothing. It takes a pass over all members. */
  static RankingForecast fromSnapshot(
      Snapshot snapshot, Reduction.TopMembers ranking, Completeness completeness) {
    TopCandidates.Scores scores =
        TopCandidates.computeScores(snapshot.table(), ranking)
            .orElseGet(
                () -> new TopSelection(snapshot.table(), ranking).computeScores(ranking.limit()));
    double[] cutOffs =
        Arrays.stream(scores.minScores()).mapToDouble(score -> Math.max(0, score)).toArray();
    if (snapshot.schema().isAdditive(ranking.measureIndex())) {
      double scale = computeScale(Arrays.stream(scores.firstScores()).asDoubleStream().toArray());
      completeness
          .findEstimate(ranking, ranking.measureIndex(), snapshot)
          .map(estimate -> estimate.scaleMagnitudes(scale))
          .ifPresent(
              hinted ->
                  Arrays.setAll(
                      cutOffs, group -> Math.max(cutOffs[group], HINT_SHARE * hinted[group])));
    }
    return new RankingForecast(ranking, cutOffs, new BitVector(), 0);
  }

  /** Returns the median of the positive scores, a scale that a few hot keys do not move, or 0. */
  static double computeScale(double[] firstScores) {
    double[] sorted = firstScores.clone();
    Arrays.sort(sorted);
    int firstPositive = 0;
    while (firstPositive < sorted.length && sorted[firstPositive] <= 0) {
      firstPositive++;
    }
    return firstPositive == sorted.length ? 0 : sorted[(firstPositive + sorted.length) / 2];
  }
}
