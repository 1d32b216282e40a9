package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;

/**
 * A prediction of how a ranking will end, in scores (see {@link TopSelection}). It decides only
 * what a backup keeps; a wrong prediction makes a group unavailable, not wrong.
 *
 * @param localMinScores by group, a score that all of the partition's first members reach
 * @param cutOffs by group, a low estimate of the last served score, which assumes no further input;
 *     0 if it may not be positive
 * @param maxGains by group, a high estimate of what a member gains until the window's end
 */
record RankingForecast(
    Reduction.TopMembers ranking, long[] localMinScores, double[] cutOffs, double[] maxGains) {
  /** The share of a hinted cut-off that the next window is assumed to reach. */
  private static final double HINT_SHARE = 0.8;

  /**
   * Any member may switch to the top rate of its own group, or to this quantile of all groups' top
   * rates. The maximum would let one hot key prevent every omission.
   */
  private static final double TOP_RATE_QUANTILE = 0.75;

  /** A group's top rate counts as at most this multiple of its cut-off, for the same reason. */
  private static final double MAX_TOP_RATIO = 2;

  static RankingForecast fromSnapshot(
      Snapshot snapshot, Reduction.TopMembers ranking, Completeness completeness) {
    TopCandidates.Scores scores =
        TopCandidates.computeScores(snapshot.table(), ranking)
            .orElseGet(
                () -> new TopSelection(snapshot.table(), ranking).computeScores(ranking.limit()));
    double[] firstScores =
        Arrays.stream(scores.firstScores()).mapToDouble(score -> Math.max(0, score)).toArray();
    double[] cutOffs =
        Arrays.stream(scores.minScores()).mapToDouble(score -> Math.max(0, score)).toArray();
    double[] maxGains = new double[cutOffs.length];
    if (snapshot.schema().isAdditive(ranking.measureIndex())) {
      completeness
          .findEstimate(ranking, ranking.measureIndex(), snapshot, computeScale(firstScores))
          .ifPresent(
              estimate -> {
                Arrays.setAll(
                    cutOffs,
                    group -> Math.max(cutOffs[group], HINT_SHARE * estimate.magnitudes()[group]));
                Arrays.setAll(
                    firstScores,
                    group -> Math.max(firstScores[group], estimate.firstScores()[group]));
              });
      // Rows arrive in bursts, so the highest gain in a short time falls only with its square root.
      double remainingRatio = completeness.getRemainingRatio();
      double gainFactor = Math.max(remainingRatio, Math.sqrt(remainingRatio));
      double typicalTopScore = computeQuantile(firstScores, TOP_RATE_QUANTILE);

      Arrays.setAll(
          maxGains,
          group ->
              Math.max(
                      typicalTopScore, Math.min(firstScores[group], MAX_TOP_RATIO * cutOffs[group]))
                  * gainFactor);
    }
    return new RankingForecast(ranking, scores.minScores(), cutOffs, maxGains);
  }

  /** Returns a partition's statistic of scale, which a few hot keys do not move. */
  static double computeScale(double[] firstScores) {
    return computeQuantile(firstScores, 0.5);
  }

  /**
   * Returns the score below which a member is neither among the first nor can reach the cut-off. An
   * absent member counts as 0, so no score qualifies unless 0 does.
   */
  long computeMinScore(int group) {
    return cutOffs[group] > maxGains[group]
        ? Math.min(localMinScores[group], (long) (cutOffs[group] - maxGains[group]))
        : Long.MIN_VALUE;
  }

  /** Returns a quantile of the positive scores, or 0 if there are none. */
  private static double computeQuantile(double[] scores, double quantile) {
    double[] sorted = Arrays.stream(scores).filter(score -> score > 0).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) (quantile * sorted.length)];
  }
}
